peerex_add_module(operator_distributed MODULES core checkpoint config checker history storage report simulator_engine simulator_runner
                  simulator_timeline executor_movable cluster_agreement cluster_link cluster_log cluster_membership
                  cluster_remote cluster_replication nodes_sensor operator_audit operator_plant operator_runner operator_service)
