peerex_add_module(runtime_realtime MODULES core config pubsub nodes_interface nodes_factory physics network
                  network_analysis history checker runtime_host runtime_interhost runtime_process runtime_remote
                  runtime_runner runtime_simulator runtime_world)
