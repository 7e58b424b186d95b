# Nearly every translation unit parses the same library headers. A unity build, which is made from
# scratch, precompiles them (journal/ci-time.md). ccache cannot cache their users.
if(NOT CMAKE_UNITY_BUILD OR CMAKE_CXX_COMPILER_LAUNCHER MATCHES ccache)
  set(CMAKE_DISABLE_PRECOMPILE_HEADERS ON)
endif()

# Defines the target `name`, which precompiles the headers in the remaining arguments.
function(curlew_add_precompiled_headers name)
  file(CONFIGURE OUTPUT ${name}.cpp CONTENT "")
  add_library(${name} OBJECT EXCLUDE_FROM_ALL ${PROJECT_BINARY_DIR}/${name}.cpp)
  set_target_properties(${name} PROPERTIES UNITY_BUILD OFF EXPORT_COMPILE_COMMANDS OFF)
  target_link_libraries(${name} PRIVATE fmt::fmt tl::expected)
  target_precompile_headers(${name} PRIVATE
    <algorithm> <array> <atomic> <bitset> <charconv> <chrono> <cmath> <condition_variable> <deque>
    <filesystem> <functional> <future> <map> <memory> <mutex> <numeric> <optional> <random> <ranges>
    <set> <span> <string> <thread> <variant> <vector> <fmt/format.h> <tl/expected.hpp> ${ARGN})
endfunction()

# Makes `target` use the precompiled headers of `name`, which need the same definitions.
function(curlew_use_precompiled_headers target name)
  if(NOT CMAKE_DISABLE_PRECOMPILE_HEADERS)
    target_compile_definitions(${target} PRIVATE
                               $<TARGET_PROPERTY:fmt::fmt,INTERFACE_COMPILE_DEFINITIONS>)
    set_target_properties(${target} PROPERTIES PRECOMPILE_HEADERS_REUSE_FROM ${name})
  endif()
endfunction()

curlew_add_precompiled_headers(curlew_library_headers)
if(CURLEW_BUILD_TESTS)
  curlew_add_precompiled_headers(curlew_test_headers <gmock/gmock.h>)
  target_link_libraries(curlew_test_headers PRIVATE GTest::gmock)
endif()
