peerex_add_module(cluster_cascade MODULES core config physics history report cluster_link cluster_agreement
                  executor_process cluster_remote simulator_timeline simulator_runner)
