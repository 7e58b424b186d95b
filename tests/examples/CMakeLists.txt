# Builds the examples against the shared library and its public headers only.
foreach(source read_time.c read_time.cpp capture_events.cpp commit_wait.cpp)
  string(MAKE_C_IDENTIFIER example_${source} target)
  add_executable(${target} ${PROJECT_SOURCE_DIR}/examples/${source})
  target_link_libraries(${target} PRIVATE curlew)
  set_target_properties(${target} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
endforeach()
