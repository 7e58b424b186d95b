# Each test_*.py file drives the built programs and is one CTest test with the label "system".
file(GLOB test_files CONFIGURE_DEPENDS test_*.py)
foreach(test_file IN LISTS test_files)
  cmake_path(GET test_file STEM test_name)
  add_test(NAME system.${test_name}
           COMMAND /usr/bin/python3 -m pytest -q -p no:cacheprovider ${test_file})
  set_tests_properties(system.${test_name} PROPERTIES LABELS system TIMEOUT 1200 PROCESSORS 2
                       ENVIRONMENT CURLEW_BUILD_DIRECTORY=${PROJECT_BINARY_DIR})
endforeach()

# These need their processes to run on time, so scripts/test.sh starts them after all other tests.
# Each reserves far more cores than it uses.
set(real_time_tests check_promises check_stream detour_daemon fleet live live_shards live_sources
    live_verdicts load_shedding ptp stream_backlog)
list(TRANSFORM real_time_tests PREPEND system.test_)
set_tests_properties(${real_time_tests} PROPERTIES LABELS "system;real_time" PROCESSORS 8)

# CTest knows no durations in a new build directory, and the longest tests must start first.
set_tests_properties(system.test_check_promises system.test_search_bound
                     PROPERTIES COST 200)
set_tests_properties(system.test_alerts system.test_daemon_storage system.test_live
                     system.test_live_shards system.test_results_damage
                     system.test_results_faults system.test_results_majority PROPERTIES COST 100)
