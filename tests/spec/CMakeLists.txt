# Sets `command` to a search of spec/<model>.pml with the comma-separated macros in `definitions`.
function(make_spin_command model definitions memory_limit_mb optimisation_level)
  string(MAKE_C_IDENTIFIER "${model}_${definitions}" directory)
  set(command
      ${CMAKE_COMMAND} -DMODEL=${PROJECT_SOURCE_DIR}/spec/${model}.pml -DDEFINITIONS=${definitions}
      -DMEMORY_LIMIT_MB=${memory_limit_mb} -DDIRECTORY=${CMAKE_CURRENT_BINARY_DIR}/${directory}
      -DOPTIMISATION_LEVEL=${optimisation_level} -P ${CMAKE_CURRENT_SOURCE_DIR}/run_spin.cmake
      PARENT_SCOPE)
endfunction()

# A third argument is appended to the name of the test.
function(add_correct_model model definitions)
  make_spin_command(${model} ${definitions} 2048 1)
  add_test(NAME spec.${model}${ARGN} COMMAND ${command})
  set_tests_properties(spec.${model}${ARGN} PROPERTIES TIMEOUT 900)
endfunction()

function(add_broken_models model definitions)
  foreach(defect IN LISTS ARGN)
    # These searches are shorter than an optimised compilation.
    make_spin_command(${model} ${definitions},${defect} 2048 0)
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
add_broken_models(register FAULT_LIMIT=1 BREAK_JOINER_KEEPS_VERSION)
add_broken_models(
  register FAULT_LIMIT=0
  BREAK_NO_VERSION_READ BREAK_NO_REQUEST_TABLE BREAK_REFUSE_RETRY BREAK_REFUSE_FIRST_ATTEMPT BREAK_NO_POLL_REPORT
  BREAK_UNCONTENDED_RETRY BREAK_UNCONTENDED_SLOW_ATTEMPT)
add_broken_models(register FAULT_LIMIT=2,ONLY_OLD_DISK_FAULTS BREAK_NO_TABLE_CATCH_UP)

add_correct_model(table VOTE_WINDOW_CYCLES=2)
add_broken_models(
  table VOTE_WINDOW_CYCLES=2
  BREAK_YIELD_TO_ONE_PEER BREAK_APPLY_BEFORE_SYNC BREAK_CATCH_UP_WITH_ONE_PEER BREAK_COUNT_PROVISIONAL_LOW
  BREAK_COUNT_PROVISIONAL_HIGH BREAK_NO_DISPUTE_TIMEOUT BREAK_PROVISIONAL_KEEPS_HIGH BREAK_RESTART_ESTABLISHES_ENTRY
  BREAK_VOTED_ENTRY_TURNS_PROVISIONAL UNSETTLED_CYCLES=1)

add_correct_model(start BRIDGE_COUNT=4)
add_correct_model(start BRIDGE_COUNT=2,OLD_SAMPLES .two_bridges)
add_broken_models(start BRIDGE_COUNT=2,OLD_SAMPLES BREAK_SLOW_FAILURE_RETRIES_FOREVER OLD_SAMPLE_ROUNDS=1
                  OLD_SAMPLE_ROUNDS=3)
add_broken_models(start BRIDGE_COUNT=3,PRIVATE_VERSIONS BREAK_NO_UNSHARED_LIMIT BREAK_UNSHARED_IGNORES_WITNESS)
add_broken_models(
  start BRIDGE_COUNT=4
  BREAK_DEAF_KEEPS_LISTENING BREAK_LISTEN_WHILE_STOPPING BREAK_SKIP_SILENT_BRIDGE BREAK_IGNORE_OLD_STATES
  BREAK_OLD_STATES_ALWAYS_DEFER BREAK_IGNORE_LATE_STATES BREAK_IGNORE_FUTURE_STATES BREAK_IGNORE_REPLACED_STATES
  BREAK_ALL_PRESENT_IGNORE_WITNESS BREAK_ALL_PRESENT_RETRY_FOREVER BREAK_FAILED_START_SKIPS_STATES
  BREAK_SKIP_SILENT_BRIDGE_AFTER_PAUSE
  LISTENING_CYCLES=3 UNHEARD_LIMIT=5 CONFIRMATION_CYCLES=2 DEFERRAL_CYCLES=1 RETRY_LIMIT=0 RETRY_LIMIT=2)

# The larger searches take minutes, so they are a build target and not tests.
set(full_commands "")
foreach(search cycle:BRIDGE_COUNT=8 start:BRIDGE_COUNT=4,OLD_SAMPLES start:BRIDGE_COUNT=3,PRIVATE_VERSIONS start:BRIDGE_COUNT=8
               register:FAULT_LIMIT=2)
  string(REPLACE ":" ";" arguments ${search})
  make_spin_command(${arguments} 16384 2)
  list(APPEND full_commands COMMAND ${command})
endforeach()
add_custom_target(full_model_check ${full_commands} USES_TERMINAL)
