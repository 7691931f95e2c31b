peerex_add_module(checker MODULES core config history physics)
