pkg_check_modules(pcap REQUIRED IMPORTED_TARGET GLOBAL libpcap)
peerex_add_module(network_capture MODULES core config pubsub network LIBRARIES PkgConfig::pcap)
