peerex_add_module(network MODULES core config pubsub LIBRARIES nlohmann_json::nlohmann_json)
