peerex_add_module(checker MODULES core config history physics network_analysis)
