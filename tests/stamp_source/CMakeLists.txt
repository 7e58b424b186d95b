curlew_add_test(stamp_source_test curlew_stamp_source)
target_sources(stamp_source_test PRIVATE ../stamp_writer/sync_interceptor.cpp)
