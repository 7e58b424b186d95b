# Programs outside the build cannot link a sanitized library.
if(CURLEW_SANITIZERS)
  return()
endif()

foreach(origin package clone git_url)
  add_test(NAME install.${origin}
           COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider -k from_${origin}
                   ${CMAKE_CURRENT_SOURCE_DIR}/test_install.py)
  set_tests_properties(install.${origin} PROPERTIES LABELS install TIMEOUT 3000 PROCESSORS 2
    ENVIRONMENT
    "CURLEW_BUILD_DIRECTORY=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/system")
endforeach()
