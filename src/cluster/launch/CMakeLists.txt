peerex_add_module(cluster_launch MODULES core config cluster_link)
