peerex_add_module(campaign MODULES core config physics history checker nodes_interface runtime_runner
                  LIBRARIES nlohmann_json::nlohmann_json)
