# Sets `command` to a search of spec/<model>.pml with the comma-separated macros in `definitions`.
function(make_spin_command model definitions memory_limit_mb optimisation_level)
  string(MAKE_C_IDENTIFIER "${model}_${definitions}" directory)
  set(command
      ${CMAKE_COMMAND} -DMODEL=${PROJECT_SOURCE_DIR}/spec/${model}.pml -DDEFINITIONS=${definitions}
      -DMEMORY_LIMIT_MB=${memory_limit_mb} -DDIRECTORY=${CMAKE_CURRENT_BINARY_DIR}/${directory}
      -DOPTIMISATION_LEVEL=${optimisation_level} -P ${CMAKE_CURRENT_SOURCE_DIR}/run_spin.cmake
      PARENT_SCOPE)
endfunction()

# A third argument is appended to the name of the test. These searches are the longest tests, so COST starts them first.
function(add_correct_model model definitions)
  make_spin_command(${model} ${definitions} 2048 1)
  add_test(NAME spec.${model}${ARGN} COMMAND ${command})
  set_tests_properties(spec.${model}${ARGN} PROPERTIES TIMEOUT 900 COST 300)
endfunction()

# Most of these searches are shorter than an optimised compilation.
set(broken_optimisation_level 0)
function(add_broken_models model definitions)
  foreach(defect IN LISTS ARGN)
    make_spin_command(${model} ${definitions},${defect} 2048 ${broken_optimisation_level})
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
add_correct_model(cycle BRIDGE_COUNT=3 .three_bridges)
add_correct_model(cycle BRIDGE_COUNT=2 .two_bridges)
add_broken_models(cycle BRIDGE_COUNT=3 STOP_LIMIT=3)
add_broken_models(
  cycle BRIDGE_COUNT=4
  BREAK_NO_WITNESS_RUN BREAK_QUORUM_OF_TWO BREAK_VOTE_BEFORE_SYNC BREAK_NO_REJOIN_GATE BREAK_COLD_START_WITH_TWO
  BREAK_RESTART_TRUSTS_WITNESSES BREAK_NO_BRIDGE_QUARANTINE BREAK_LATE_PEER_WITHOUT_WITNESS
  BREAK_DROP_WITHOUT_WITNESSES SHADOW_MATCH_CYCLES=0 LISTENING_CYCLES=1 MIN_LISTENING_CYCLES=1 VOTE_WINDOW_CYCLES=3)

add_correct_model(handover HOST_COUNT=3)
add_broken_models(handover HOST_COUNT=3 BREAK_VOTE_BEFORE_CATCH_UP BREAK_ACKNOWLEDGE_OLD_EPOCH BREAK_KEEP_OWN_LOG)
add_correct_model(handover HOST_COUNT=5 .five_hosts)
block()
  # These visit 2 and 7 million states.
  set(broken_optimisation_level 1)
  add_broken_models(handover HOST_COUNT=5 BREAK_SKIP_LEADER BREAK_SINGLE_POLL)
endblock()
add_correct_model(catch_up HOST_COUNT=3)
add_broken_models(catch_up HOST_COUNT=3 BREAK_TRUST_STORED_QUORUM BREAK_TRUST_ALL_REPLIES BREAK_SNAPSHOT_IS_CURRENT)
add_correct_model(horizon CYCLE_COUNT=3)
add_broken_models(horizon CYCLE_COUNT=3 BREAK_PASS_UNCOMMITTED_REQUEST BREAK_PASS_HORIZON BREAK_FOLLOW_HORIZON
                  BREAK_FOLLOW_WITHOUT_LOG BREAK_ANNOUNCE_BEFORE_COMMIT BREAK_EXECUTE_AT_ONCE)

add_correct_model(setpoint FAULT_LIMIT=2 .two_faults)
add_correct_model(setpoint FAULT_LIMIT=1,WITH_POWER_LOSS .power_loss)
add_correct_model(setpoint FAULT_LIMIT=0,ATTEMPT_COUNT=3 .three_attempts)
add_correct_model(setpoint FAULT_LIMIT=1,WITH_REGISTER,WITH_POWER_LOSS,WITH_EVICTION .whole)

# The classes must leave the counterexamples of these variants, and follow random traces of the correct model.
set(trace_directory ${CMAKE_CURRENT_BINARY_DIR}/traces)
set(setpoint_counterexample_count 0)
set(start_counterexample_count 0)
function(add_replayed_models model definitions)
  foreach(defect IN LISTS ARGN)
    make_spin_command(${model} ${definitions},${defect} 2048 1)
    list(INSERT command 1 -DTRACE=${trace_directory}/${model}/counterexamples/${defect}.txt)
    add_test(NAME spec.${model}.${defect} COMMAND ${command})
    set_tests_properties(spec.${model}.${defect} PROPERTIES FIXTURES_SETUP model_traces TIMEOUT 900)
    math(EXPR ${model}_counterexample_count "${${model}_counterexample_count} + 1")
  endforeach()
  set(${model}_counterexample_count ${${model}_counterexample_count} PARENT_SCOPE)
endfunction()

function(add_random_traces model definitions step_count)
  foreach(option IN LISTS ARGN)
    string(MAKE_C_IDENTIFIER ${option} name)
    add_test(NAME spec.${model}.random.${name}
             COMMAND ${CMAKE_COMMAND} -DMODEL=${PROJECT_SOURCE_DIR}/spec/${model}.pml -DSTEP_COUNT=${step_count}
                     -DDEFINITIONS=${definitions},${option} -DDIRECTORY=${CMAKE_CURRENT_BINARY_DIR}/random_${model}_${name}
                     -DTRACE=${trace_directory}/${model}/random/${name}.txt
                     -P ${CMAKE_CURRENT_SOURCE_DIR}/simulate_model.cmake)
    set_tests_properties(spec.${model}.random.${name} PROPERTIES FIXTURES_SETUP model_traces TIMEOUT 900)
  endforeach()
endfunction()

add_replayed_models(setpoint FAULT_LIMIT=0 BREAK_IGNORE_BINDINGS BREAK_NO_PROMISE VOTE_COUNT=1)
add_replayed_models(setpoint FAULT_LIMIT=1 PROMISE_COUNT=2 VOTE_COUNT=2)
add_replayed_models(setpoint FAULT_LIMIT=1,WITH_POWER_LOSS BREAK_VOTE_BEFORE_SYNC BREAK_NO_NEW_EPOCH BREAK_ACCEPT_OLD_EPOCH)
add_replayed_models(setpoint FAULT_LIMIT=2 BREAK_NO_COPY BREAK_OWN_EPOCH_ONLY BREAK_SOURCE_KEEPS_EPOCH BREAK_MIXED_EPOCHS
                    SOURCE_COUNT=1)
add_replayed_models(setpoint FAULT_LIMIT=1,WITH_REGISTER,WITH_POWER_LOSS BREAK_ACKNOWLEDGE_WITH_TWO
                    START_QUORUM_SIZE=2)
add_replayed_models(setpoint FAULT_LIMIT=0,WITH_REGISTER BREAK_NO_VERSION_READ BREAK_WRITE_BEFORE_CHOICE)
add_random_traces(setpoint FAULT_LIMIT=3,ATTEMPT_COUNT=3,WITH_RESET 300000 WITH_RESET WITH_POWER_LOSS WITH_EVICTION
                  WITH_REGISTER WITH_REGISTER,WITH_POWER_LOSS)

add_correct_model(start BRIDGE_COUNT=4)
add_correct_model(start BRIDGE_COUNT=2,OLD_SAMPLES .two_bridges)
add_replayed_models(start BRIDGE_COUNT=2,ONLY_REPLAYABLE BREAK_SLOW_FAILURE_RETRIES_FOREVER)
add_replayed_models(start BRIDGE_COUNT=2,OLD_SAMPLES,ONLY_REPLAYABLE OLD_SAMPLE_ROUNDS=1 OLD_SAMPLE_ROUNDS=3)
# The model's lifespan is 1 cycle, so these have no counterpart in the classes.
add_broken_models(start BRIDGE_COUNT=3,PRIVATE_VERSIONS BREAK_NO_UNSHARED_LIMIT BREAK_UNSHARED_IGNORES_WITNESS)
add_replayed_models(
  start BRIDGE_COUNT=4,ONLY_REPLAYABLE
  BREAK_DEAF_KEEPS_LISTENING BREAK_LISTEN_WHILE_STOPPING BREAK_SKIP_SILENT_BRIDGE BREAK_IGNORE_OLD_STATES
  BREAK_OLD_STATES_ALWAYS_DEFER BREAK_IGNORE_LATE_STATES BREAK_IGNORE_FUTURE_STATES BREAK_IGNORE_REPLACED_STATES
  BREAK_ALL_PRESENT_IGNORE_WITNESS BREAK_ALL_PRESENT_RETRY_FOREVER BREAK_FAILED_START_SKIPS_STATES
  BREAK_SKIP_SILENT_BRIDGE_AFTER_PAUSE
  LISTENING_CYCLES=3 UNHEARD_LIMIT=5 CONFIRMATION_CYCLES=2 DEFERRAL_CYCLES=1 RETRY_LIMIT=2)
# In this counterexample the replica's retry coincides with the variant's next first start, so they never differ.
add_broken_models(start BRIDGE_COUNT=4 RETRY_LIMIT=0)
add_random_traces(start WITH_BIAS 2000000 BRIDGE_COUNT=2 BRIDGE_COUNT=4 BRIDGE_COUNT=8 BRIDGE_COUNT=2,OLD_SAMPLES)

add_executable(model_replay_test replay/setpoint_replay_test.cpp replay/start_replay_test.cpp)
target_include_directories(model_replay_test PRIVATE ${PROJECT_SOURCE_DIR})
target_compile_definitions(
  model_replay_test PRIVATE PEEREX_TRACE_DIRECTORY="${trace_directory}"
                            PEEREX_SETPOINT_COUNTEREXAMPLE_COUNT=${setpoint_counterexample_count}
                            PEEREX_START_COUNTEREXAMPLE_COUNT=${start_counterexample_count})
target_link_libraries(model_replay_test PRIVATE peerex_nodes_controller peerex_nodes_gateway GTest::gtest_main)
add_dependencies(all_tests model_replay_test)
add_test(NAME spec.replay COMMAND model_replay_test)
set_tests_properties(spec.replay PROPERTIES FIXTURES_REQUIRED model_traces TIMEOUT 900)

# The larger searches take minutes, so they are a build target and not tests.
set(full_commands "")
foreach(search cycle:BRIDGE_COUNT=8 start:BRIDGE_COUNT=4,OLD_SAMPLES start:BRIDGE_COUNT=3,PRIVATE_VERSIONS start:BRIDGE_COUNT=8
               setpoint:FAULT_LIMIT=1,ATTEMPT_COUNT=3)
  string(REPLACE ":" ";" arguments ${search})
  make_spin_command(${arguments} 16384 2)
  list(APPEND full_commands COMMAND ${command})
endforeach()
add_custom_target(full_model_check ${full_commands} USES_TERMINAL)
