# A copy by netfilter left before the transmit timestamp

- **Found by** a model tester of 0.6.0, who reproduced a recorded limit with nftables' `dup`.
- **Showed as** proved answers that missed by up to 10 us, and contradictions, with default settings. It needed a copied request, or a copied reply of `curlew-server`, whose original was lost.
- **Cause.** `SOF_TIMESTAMPING_TX_SCHED` follows netfilter's hooks.
- **Fix.** [The invariant](transmit-timestamp-invariant.md): that timestamp needs `single_link`, or `--single-link`. It covers PTP's requests and the survey too.
- **Tests.** `test_daemon_timestamp_precedes_a_netfilter_copy` and `test_server_timestamp_precedes_a_netfilter_copy`.
