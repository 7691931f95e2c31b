peerex_add_module(commission MODULES core config control physics history checker report simulator_runner
                  LIBRARIES nlohmann_json::nlohmann_json)
