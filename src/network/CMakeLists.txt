peerex_add_module(network MODULES core config pubsub)
