peerex_add_module(runtime_process MODULES core config nodes_interface runtime_host
                  LIBRARIES nlohmann_json::nlohmann_json)
