peerex_add_module(physics MODULES core config control)
