peerex_add_module(runtime_cascade MODULES core config physics history report runtime_interhost runtime_process
                  runtime_remote runtime_runner)
