peerex_add_module(contingency MODULES core config history checker report simulator_runner batch plugin
                  LIBRARIES nlohmann_json::nlohmann_json)
