peerex_add_module(runtime_simulator MODULES core config pubsub nodes_interface physics network history runtime_host)
