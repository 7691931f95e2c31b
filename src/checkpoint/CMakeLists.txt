peerex_add_module(checkpoint MODULES core history LIBRARIES PkgConfig::xxhash PkgConfig::zstd)
set_source_files_properties(checkpoint_format.cpp PROPERTIES COMPILE_DEFINITIONS PEEREX_VERSION="${PROJECT_VERSION}")
