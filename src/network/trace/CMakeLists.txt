peerex_add_module(network_trace MODULES core config pubsub network LIBRARIES nlohmann_json::nlohmann_json)
