peerex_add_module(nodes_factory MODULES core config pubsub nodes_interface nodes_messages nodes_controller nodes_sensor
                                        nodes_bridge nodes_gateway nodes_archive)
