peerex_add_module(operator_runner MODULES core checkpoint config plugin control history checker report simulator_timeline nodes_factory
                                          simulator_runner storage nodes_controller nodes_gateway nodes_messages nodes_archive nodes_records nodes_sensor
                                          operator_audit operator_plant operator_service operator_gateway operator_view)
pkg_check_modules(libarchive REQUIRED IMPORTED_TARGET libarchive)
target_link_libraries(peerex_operator_runner PRIVATE PkgConfig::libarchive)
