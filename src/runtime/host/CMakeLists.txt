peerex_add_module(runtime_host MODULES core config pubsub nodes_interface)
