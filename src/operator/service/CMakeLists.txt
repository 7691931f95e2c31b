peerex_add_module(operator_service MODULES core config pubsub network physics nodes_records nodes_archive simulator_timeline
                  simulator_engine history storage operator_audit operator_plant)
