set(PEEREX_PSSE_DIRECTORY "" CACHE PATH "Directory with the PSS/E reference trajectories; empty skips their tests")
peerex_add_tests(physics peerex_physics nlohmann_json::nlohmann_json)
target_compile_definitions(physics_test PRIVATE PEEREX_PSSE_DIRECTORY="${PEEREX_PSSE_DIRECTORY}")
