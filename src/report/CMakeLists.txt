peerex_add_module(report MODULES core config history checker)
