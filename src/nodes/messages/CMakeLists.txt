peerex_add_module(nodes_messages MODULES core control pubsub)
