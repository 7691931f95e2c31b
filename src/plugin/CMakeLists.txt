peerex_add_module(plugin MODULES core config history LIBRARIES ${CMAKE_DL_LIBS})
target_include_directories(peerex_plugin PUBLIC "${PROJECT_SOURCE_DIR}/include")
