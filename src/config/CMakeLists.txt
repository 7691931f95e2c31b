peerex_add_module(config MODULES core)
