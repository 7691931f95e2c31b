peerex_add_module(operator_distributed MODULES core config checker history report nodes_archive nodes_factory
                  nodes_sensor storage simulator_runner cluster_link cluster_remote cluster_takeover operator_plant
                  operator_runner operator_service operator_view executor_interface nodes_records nodes_controller)
