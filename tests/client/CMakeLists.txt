curlew_add_test(client_test curlew_client curlew_emulation Threads::Threads)
