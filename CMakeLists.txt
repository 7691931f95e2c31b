cmake_minimum_required(VERSION 3.25)
project(peerex VERSION 0.4.1 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
# Fused multiply-add would make the history digest depend on the compiler's choices.
# GCC 12 reports false -Wrestrict positives in std::string concatenation.
add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers -ffp-contract=off -fno-math-errno
                    $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  # Without -mprfchw, a prefetch for writing fetches a shared copy, and the store still waits for the other core.
  add_compile_options(-march=x86-64-v2 -mprfchw)
endif()

include(CTest)
include(cmake/dependencies.cmake)
include(cmake/modules.cmake)

peerex_add_subdirectories(src)
if(BUILD_TESTING)
  peerex_add_subdirectories(tests)
  peerex_add_subdirectories(benchmarks)
endif()
