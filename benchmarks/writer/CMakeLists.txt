curlew_add_program(writer_benchmark curlew_stamp_writer curlew_cli)
target_link_options(writer_benchmark PRIVATE LINKER:--wrap=write)
target_include_directories(writer_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
