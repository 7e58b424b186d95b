# A few background hosts crash the bench (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** SIGSEGV in `advise` and `simulate --hosts 24`, for 30 hosts with `service_time = "200us"`.
- **Cause.** The number of representatives was truncated to 0.
- **Fix.** It is at least 1.
- **Test.** `test_few_background_hosts_load_a_slow_server`.
