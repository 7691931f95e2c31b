add_library(checker_test_support STATIC synthetic_run.cpp)
target_include_directories(checker_test_support PUBLIC "${PROJECT_SOURCE_DIR}")
target_link_libraries(checker_test_support PUBLIC peerex_checker)
