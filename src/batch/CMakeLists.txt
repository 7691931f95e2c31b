peerex_add_module(batch MODULES core config history checker simulator_runner LIBRARIES nlohmann_json::nlohmann_json)
