peerex_add_module(nodes_messages MODULES core config control pubsub)
