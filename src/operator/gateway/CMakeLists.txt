pkg_check_modules(modbus REQUIRED IMPORTED_TARGET libmodbus)
peerex_add_module(operator_gateway MODULES core iec104 config control nodes_interface nodes_common nodes_gateway nodes_messages
                                           operator_audit
                                           operator_plant operator_view operator_console)
target_link_libraries(peerex_operator_gateway PRIVATE PkgConfig::modbus)
# GCC 12 reports a mismatch when it inlines only the operator new of Asio's coroutine frames.
target_compile_options(peerex_operator_gateway PRIVATE -Wno-mismatched-new-delete)
