peerex_add_module(nodes_controller MODULES core config control pubsub nodes_interface nodes_common nodes_messages
                                           nodes_records)
