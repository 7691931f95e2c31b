file(GLOB files CONFIGURE_DEPENDS *.cpp)
add_library(peerex_test_support STATIC ${files})
target_include_directories(peerex_test_support PUBLIC "${PROJECT_SOURCE_DIR}")
target_link_libraries(peerex_test_support PUBLIC peerex_simulator_runner GTest::gtest)
