cmake_minimum_required(VERSION 3.25)
project(Curlew VERSION 0.6.0 LANGUAGES C CXX
        DESCRIPTION "Clock estimation service with error bounds")

option(CURLEW_BUILD_TESTS "Build the tests and benchmarks" OFF)
option(CURLEW_WARNINGS_AS_ERRORS "Treat compiler warnings as errors" OFF)
set(CURLEW_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")

include(GNUInstallDirs)
include(cmake/compiler_options.cmake)
include(cmake/dependencies.cmake)
include(cmake/precompiled_headers.cmake)
include(cmake/targets.cmake)

# Each installation component is one Debian package.
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME product)
curlew_add_subdirectories(src)
# Only the directories that follow can include "bench/...".
include_directories(${PROJECT_SOURCE_DIR})
block()
  set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME bench)
  curlew_add_subdirectories(bench)
endblock()
include(cmake/cold_code.cmake)
include(cmake/link_time_optimization.cmake)
if(CURLEW_BUILD_TESTS)
  enable_testing()
  curlew_add_subdirectories(benchmarks)
  curlew_add_subdirectories(tests)
endif()
add_subdirectory(scripts/check_promises/probe)
curlew_add_subdirectories(packaging)
