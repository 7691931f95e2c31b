peerex_add_module(simulator_timeline MODULES core config control pubsub nodes_interface network history
                  executor_interface LIBRARIES nlohmann_json::nlohmann_json)
