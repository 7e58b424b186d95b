# Adds every directory at or below `root` that has a CMakeLists.txt.
function(curlew_add_subdirectories root)
  file(GLOB_RECURSE list_files CONFIGURE_DEPENDS ${root}/CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# The functions below build target `name` from the .cpp files of the calling directory, and link it
# to the libraries in the remaining arguments.

function(curlew_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_library(${name} STATIC ${sources})
  target_include_directories(${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(${name} PUBLIC ${ARGN})
  curlew_use_precompiled_headers(${name} curlew_library_headers)
endfunction()

# By default, ar indexes the symbols of an object's link-time code, some of which its ordinary code lacks.
# A program that links the ordinary code would then load that object again at each mention of its archive.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_SIZEOF_VOID_P EQUAL 8 AND CMAKE_CXX_BYTE_ORDER STREQUAL LITTLE_ENDIAN)
  set(CMAKE_CXX_ARCHIVE_FINISH "<CMAKE_AR> s --target=elf64-little <TARGET>")
endif()

function(curlew_add_program name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name} ${sources})
  target_link_libraries(${name} PRIVATE ${ARGN})
  curlew_use_precompiled_headers(${name} curlew_library_headers)
endfunction()

# Each test case gets `name` as its CTest label.
function(curlew_add_test name)
  curlew_add_program(${name} GTest::gmock GTest::gtest_main ${ARGN})
  curlew_use_precompiled_headers(${name} curlew_test_headers)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name} PRIVATE CURLEW_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}"
                                             CURLEW_BUILD_DIRECTORY="${PROJECT_BINARY_DIR}")
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES LABELS ${name} TIMEOUT 900)
endfunction()
