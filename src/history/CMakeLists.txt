peerex_add_module(history MODULES core config)
