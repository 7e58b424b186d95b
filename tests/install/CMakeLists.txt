# Programs outside the build cannot link a sanitized library.
if(CURLEW_SANITIZERS)
  return()
endif()

function(curlew_add_install_test name file keyword)
  add_test(NAME install.${name} COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider
                                        -k ${keyword} ${CMAKE_CURRENT_SOURCE_DIR}/${file})
  set_tests_properties(install.${name} PROPERTIES LABELS install TIMEOUT 3000 PROCESSORS 2 COST 100
    ENVIRONMENT
    "CURLEW_BUILD_DIRECTORY=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/system")
endfunction()

foreach(origin package clone git_url)
  curlew_add_install_test(${origin} test_install.py from_${origin})
endforeach()
curlew_add_install_test(systemd test_systemd.py test_)
curlew_add_install_test(state_disk test_state_disk.py test_)
