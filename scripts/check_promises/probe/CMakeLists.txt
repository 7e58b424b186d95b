curlew_add_program(promise_probe curlew)
if(NOT CURLEW_BUILD_TESTS)
  add_subdirectory(${PROJECT_SOURCE_DIR}/tests/system/nic_mock nic_mock EXCLUDE_FROM_ALL)
endif()
