peerex_add_module(runtime_runner MODULES core config pubsub nodes_interface nodes_factory physics network network_analysis
                  network_capture history
                  checker runtime_host runtime_process runtime_simulator)
