# Searches MODEL exhaustively in DIRECTORY, with the comma-separated macros in DEFINITIONS, and prints Spin's result.
# Fails unless the search is complete and finds no error. With TRACE, fails unless an assertion is violated, and writes
# what the model prints on the way to that file.
cmake_minimum_required(VERSION 3.25)
string(REPLACE "," ";-D" options "-D${DEFINITIONS}")
file(MAKE_DIRECTORY "${DIRECTORY}")

function(run_command)
  execute_process(COMMAND ${ARGN} WORKING_DIRECTORY "${DIRECTORY}" COMMAND_ERROR_IS_FATAL ANY)
endfunction()

run_command(spin ${options} -a "${MODEL}")
# T_REVERSE tries the last option of each choice first, which finds the defects of the broken variants sooner.
run_command(gcc -O${OPTIMISATION_LEVEL} -w -DT_REVERSE -DSAFETY -DNOREDUCE -DMEMLIM=${MEMORY_LIMIT_MB} -o pan pan.c)
# -b makes it an error to reach the depth limit, which would leave states unvisited.
execute_process(COMMAND ./pan -n -b -m2000000 WORKING_DIRECTORY "${DIRECTORY}" COMMAND_ERROR_IS_FATAL ANY
                OUTPUT_VARIABLE output ECHO_OUTPUT_VARIABLE)
if(TRACE)
  if(NOT output MATCHES "pan:1: assertion violated")
    message(FATAL_ERROR "The search of ${MODEL} with ${DEFINITIONS} violated no assertion")
  endif()
  cmake_path(GET MODEL FILENAME name)
  execute_process(COMMAND ./pan -r -S ${name}.trail WORKING_DIRECTORY "${DIRECTORY}" OUTPUT_VARIABLE trace)
  file(WRITE "${TRACE}" "${trace}")
  return()
endif()
# The verifier's exit status is 0 even after a violation or at the memory limit.
if(NOT output MATCHES "errors: 0\n" OR output MATCHES "Search not completed")
  message(FATAL_ERROR "The search of ${MODEL} with ${DEFINITIONS} found an error or is incomplete")
endif()
