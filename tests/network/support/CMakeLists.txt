file(GLOB files CONFIGURE_DEPENDS *.cpp)
add_library(network_test_support STATIC ${files})
target_include_directories(network_test_support PUBLIC "${PROJECT_SOURCE_DIR}")
target_link_libraries(network_test_support PUBLIC peerex_network)
