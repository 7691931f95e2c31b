peerex_add_tests(batch peerex_batch)
