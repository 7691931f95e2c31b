pkg_check_modules(modbus REQUIRED IMPORTED_TARGET libmodbus)
peerex_add_module(operator_gateway MODULES core config control nodes_interface nodes_gateway operator_plant operator_view
                                           operator_console)
target_link_libraries(peerex_operator_gateway PRIVATE PkgConfig::modbus)
