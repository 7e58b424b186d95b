add_library(suspend_mock MODULE suspend_mock.cpp)
set_target_properties(suspend_mock PROPERTIES
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
# Python loads it too, and has no sanitizer runtime.
target_compile_options(suspend_mock PRIVATE -fno-sanitize=all)
target_link_options(suspend_mock PRIVATE -fno-sanitize=all)
