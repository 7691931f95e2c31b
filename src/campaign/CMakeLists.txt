peerex_add_module(campaign MODULES core config physics history checker report nodes_interface simulator_runner batch plugin
                  LIBRARIES nlohmann_json::nlohmann_json)
