peerex_add_module(core LIBRARIES cereal::cereal fmt::fmt tl::expected PkgConfig::isal Threads::Threads)
