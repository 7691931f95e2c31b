peerex_add_module(operator_audit MODULES core config report operator_plant)
