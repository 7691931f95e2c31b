peerex_add_tests(directory_change peerex_core ${CMAKE_DL_LIBS})
# It replaces functions of the C library, so the other tests of core have another program.
target_sources(directory_change_test PRIVATE "${PROJECT_SOURCE_DIR}/tests/system/libraries/file_fault.c")
