peerex_add_module(simulator_runner MODULES core config pubsub nodes_interface nodes_factory physics network
                  network_analysis network_capture network_trace history checker report storage executor_inprocess
                  checkpoint plugin executor_process simulator_timeline simulator_engine)
