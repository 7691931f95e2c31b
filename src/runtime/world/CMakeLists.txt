peerex_add_module(runtime_world MODULES core config control pubsub nodes_interface network history runtime_host
                  LIBRARIES nlohmann_json::nlohmann_json)
