peerex_add_tests(sweep peerex_sweep)
