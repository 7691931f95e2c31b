peerex_add_module(pubsub MODULES core config)
