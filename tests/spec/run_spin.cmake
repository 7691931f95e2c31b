# Searches MODEL exhaustively in DIRECTORY, with the comma-separated macros in DEFINITIONS, and prints Spin's result.
cmake_minimum_required(VERSION 3.25)
string(REPLACE "," ";-D" options "-D${DEFINITIONS}")
file(MAKE_DIRECTORY "${DIRECTORY}")

function(run_command)
  execute_process(COMMAND ${ARGN} WORKING_DIRECTORY "${DIRECTORY}" COMMAND_ERROR_IS_FATAL ANY)
endfunction()

run_command(spin ${options} -a "${MODEL}")
# T_REVERSE tries the last option of each choice first, which finds the defects of the broken variants sooner.
run_command(gcc -O1 -w -DT_REVERSE -DSAFETY -DNOREDUCE -DMEMLIM=${MEMORY_LIMIT_MB} -o pan pan.c)
# -b makes it an error to reach the depth limit, which would leave states unvisited.
run_command(./pan -n -b -m2000000)
