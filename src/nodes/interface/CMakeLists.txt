peerex_add_module(nodes_interface MODULES core config pubsub)
