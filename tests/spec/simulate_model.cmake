# Simulates STEP_COUNT steps of MODEL in DIRECTORY with the comma-separated macros in DEFINITIONS, and writes what it
# prints to TRACE.
cmake_minimum_required(VERSION 3.25)
string(REPLACE "," ";-D" options "-D${DEFINITIONS}")
file(MAKE_DIRECTORY "${DIRECTORY}")
execute_process(COMMAND spin ${options} -n1 -T -B -u${STEP_COUNT} "${MODEL}" WORKING_DIRECTORY "${DIRECTORY}"
                OUTPUT_VARIABLE trace COMMAND_ERROR_IS_FATAL ANY)
file(WRITE "${TRACE}" "${trace}")
