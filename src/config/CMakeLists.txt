find_package(tomlplusplus REQUIRED)
peerex_add_module(config MODULES core LIBRARIES tomlplusplus::tomlplusplus)
peerex_embed_file(peerex_config get_reference_plant_text "${PROJECT_SOURCE_DIR}/scenarios/pelmora.plant.toml")
