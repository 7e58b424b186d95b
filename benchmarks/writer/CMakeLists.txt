curlew_add_program(writer_benchmark curlew_client curlew_cli)
target_link_options(writer_benchmark PRIVATE LINKER:--wrap=write)
