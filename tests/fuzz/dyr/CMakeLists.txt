peerex_add_fuzzer(dyr LIBRARIES peerex_config SEEDS "${PROJECT_SOURCE_DIR}/scenarios/example.dyr")
