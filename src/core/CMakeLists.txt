peerex_add_module(core LIBRARIES fmt::fmt tl::expected PkgConfig::isal Threads::Threads)
