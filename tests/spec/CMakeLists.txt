# Sets `command` to a search of spec/<model>.pml with the comma-separated macros in `definitions`.
function(make_spin_command model definitions memory_limit_mb)
  string(MAKE_C_IDENTIFIER "${model}_${definitions}" directory)
  set(command
      ${CMAKE_COMMAND} -DMODEL=${PROJECT_SOURCE_DIR}/spec/${model}.pml -DDEFINITIONS=${definitions}
      -DMEMORY_LIMIT_MB=${memory_limit_mb} -DDIRECTORY=${CMAKE_CURRENT_BINARY_DIR}/${directory}
      -P ${CMAKE_CURRENT_SOURCE_DIR}/run_spin.cmake
      PARENT_SCOPE)
endfunction()

function(add_correct_model model definitions)
  make_spin_command(${model} ${definitions} 2048)
  add_test(NAME spec.${model} COMMAND ${command})
  set_tests_properties(spec.${model} PROPERTIES PASS_REGULAR_EXPRESSION "errors: 0\n"
                                                FAIL_REGULAR_EXPRESSION "Search not completed" TIMEOUT 900)
endfunction()

function(add_broken_models model definitions)
  foreach(defect IN LISTS ARGN)
    make_spin_command(${model} ${definitions},${defect} 2048)
    add_test(NAME spec.${model}.${defect} COMMAND ${command})
    set_tests_properties(spec.${model}.${defect} PROPERTIES PASS_REGULAR_EXPRESSION "pan:1: assertion violated"
                                                            TIMEOUT 900)
  endforeach()
endfunction()

# The models do not depend on the C++ build, so the sanitizer and fuzzer builds do not repeat them.
if(NOT CMAKE_BUILD_TYPE STREQUAL "Release")
  return()
endif()

add_correct_model(cycle BRIDGE_COUNT=4)
add_broken_models(
  cycle BRIDGE_COUNT=4
  BREAK_NO_FENCE BREAK_QUORUM_OF_TWO BREAK_VOTE_BEFORE_SYNC BREAK_NO_REJOIN_GATE BREAK_COLD_START_WITH_TWO
  BREAK_RESTART_TRUSTS_WITNESSES BREAK_NO_BRIDGE_QUARANTINE BREAK_LATE_PEER_WITHOUT_WITNESS
  SHADOW_MATCH_CYCLES=0 LISTENING_CYCLES=1 MIN_LISTENING_CYCLES=1 VOTE_WINDOW_CYCLES=3)

add_correct_model(register FAULT_LIMIT=1)
add_broken_models(register FAULT_LIMIT=1
                  BREAK_NO_VERSION_READ BREAK_NO_REQUEST_TABLE BREAK_REFUSE_RETRY BREAK_REFUSE_FIRST_ATTEMPT
                  BREAK_JOINER_KEEPS_VERSION)
add_broken_models(register FAULT_LIMIT=0 BREAK_NO_CONTENTION)
add_broken_models(register FAULT_LIMIT=2,ONLY_OLD_DISK_FAULTS BREAK_NO_TABLE_CATCH_UP)

set(start_definitions CONTROLLER_COUNT=3,LISTENING_CYCLES=3)
add_correct_model(start ${start_definitions},PRIVATE_VERSIONS)
add_broken_models(start ${start_definitions},PRIVATE_VERSIONS BREAK_NO_UNSHARED_LIMIT)
add_broken_models(start ${start_definitions} BREAK_UNHEARD_KEEPS_DRIVING BREAK_NO_PROBE BREAK_IGNORE_ENDED_PROBES
                  BREAK_DEAF_KEEPS_LISTENING UNHEARD_LIMIT=4)

# The larger searches take minutes, so they are a build target and not tests.
make_spin_command(cycle BRIDGE_COUNT=8 16384)
set(cycle_command ${command})
make_spin_command(start LISTENING_CYCLES=3 16384)
set(start_command ${command})
make_spin_command(register FAULT_LIMIT=2 16384)
add_custom_target(full_model_check COMMAND ${cycle_command} COMMAND ${start_command} COMMAND ${command} USES_TERMINAL)
