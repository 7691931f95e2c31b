pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
peerex_add_module(history MODULES core config LIBRARIES nlohmann_json::nlohmann_json PkgConfig::xxhash PkgConfig::zstd)
