add_executable(pubsub_benchmark participant_benchmark.cpp)
target_include_directories(pubsub_benchmark PRIVATE "${PROJECT_SOURCE_DIR}")
target_link_libraries(pubsub_benchmark PRIVATE peerex_pubsub benchmark::benchmark_main)
