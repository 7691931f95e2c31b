peerex_add_module(nodes_common MODULES core config pubsub nodes_interface)
