file(GLOB scenarios CONFIGURE_DEPENDS "${PROJECT_SOURCE_DIR}/scenarios/*.toml")
peerex_add_fuzzer(scenario LIBRARIES peerex_config SEEDS ${scenarios})
