peerex_add_module(network_analysis MODULES core config pubsub nodes_records network)
