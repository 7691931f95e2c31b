peerex_add_module(control MODULES core config plugin)
