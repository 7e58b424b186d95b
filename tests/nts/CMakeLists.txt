curlew_add_test(nts_test curlew_nts)
