curlew_add_library(curlew_live curlew_client curlew_process curlew_simulate curlew_emulation
                   curlew_store curlew_stream curlew_udp Threads::Threads)
