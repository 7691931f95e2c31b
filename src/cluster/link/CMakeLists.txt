find_package(OpenSSL 3 REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
peerex_add_module(cluster_link MODULES core config)
target_link_libraries(peerex_cluster_link PRIVATE OpenSSL::SSL PkgConfig::sodium)
