peerex_add_module(physics MODULES core config plugin control)
# Packing the two parts of a phasor into a vector costs more than it saves (journal/physics-step.md).
set_source_files_properties(generator.cpp grid.cpp protection.cpp station.cpp PROPERTIES COMPILE_OPTIONS
                            -fno-tree-slp-vectorize)
