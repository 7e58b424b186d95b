# For a static library whose objects are part of libcurlew.
function(curlew_set_shared_library_options name)
  set_target_properties(${name} PROPERTIES POSITION_INDEPENDENT_CODE ON
                        CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON)
  # The precompiled headers are not position-independent, and have other libraries than the standard one.
  set_target_properties(${name} PROPERTIES DISABLE_PRECOMPILE_HEADERS ON)
  target_compile_options(${name} PRIVATE -fno-semantic-interposition -ffunction-sections)
endfunction()

# The project's programs link the static library, which also has the page writer's side.
curlew_add_library(curlew_client)
curlew_set_shared_library_options(curlew_client)

# Packing a stamp's fields into a vector register lengthens the critical path of curlew_now().
set_source_files_properties(c_interface.cpp PROPERTIES COMPILE_OPTIONS -fno-tree-slp-vectorize)
# The stamp's speed depends on GCC's inlining, so its code is the same in every release build.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  set_target_properties(curlew_client PROPERTIES UNITY_BUILD OFF)
endif()
