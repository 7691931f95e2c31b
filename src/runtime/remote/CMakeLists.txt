peerex_add_module(runtime_remote MODULES core config history nodes_factory runtime_host runtime_interhost runtime_process
                  runtime_runner LIBRARIES PkgConfig::zstd)
