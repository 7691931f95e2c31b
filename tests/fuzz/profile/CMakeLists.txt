peerex_add_fuzzer(profile LIBRARIES peerex_config SEEDS "${PROJECT_SOURCE_DIR}/scenarios/wind-and-solar.csv")
