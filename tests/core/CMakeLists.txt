peerex_add_tests(core peerex_core)
