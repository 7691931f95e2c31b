peerex_add_module(history MODULES core config LIBRARIES nlohmann_json::nlohmann_json PkgConfig::xxhash PkgConfig::zstd)
set_source_files_properties(run_origin.cpp PROPERTIES COMPILE_DEFINITIONS PEEREX_VERSION="${PROJECT_VERSION}")
