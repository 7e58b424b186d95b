add_library(nic_mock MODULE nic_mock.cpp)
set_target_properties(nic_mock PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
# chronyd loads it too, and has no sanitizer runtime.
target_compile_options(nic_mock PRIVATE -fno-sanitize=all -U_FORTIFY_SOURCE)
target_link_options(nic_mock PRIVATE -fno-sanitize=all)
