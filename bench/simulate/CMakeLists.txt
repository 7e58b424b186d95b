curlew_add_library(curlew_simulate curlew_advice curlew_client curlew_host curlew_ptp_mock curlew_score
                   curlew_server curlew_sim curlew_snapshot curlew_tbb)
string(REGEX MATCH thread has_thread_sanitizer "${CURLEW_SANITIZERS}")
target_compile_definitions(
  curlew_simulate PRIVATE CURLEW_HAS_THREAD_SANITIZER=$<BOOL:${has_thread_sanitizer}>)
