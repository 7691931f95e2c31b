peerex_add_module(executor_process MODULES core config plugin nodes_interface storage executor_interface executor_inprocess
                  LIBRARIES nlohmann_json::nlohmann_json)
