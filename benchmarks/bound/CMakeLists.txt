curlew_add_program(bound_benchmark curlew_estimator benchmark::benchmark benchmark::benchmark_main)
target_include_directories(bound_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
