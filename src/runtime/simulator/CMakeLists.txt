peerex_add_module(runtime_simulator MODULES core config pubsub nodes_interface nodes_factory physics network history
                  runtime_host runtime_world)
