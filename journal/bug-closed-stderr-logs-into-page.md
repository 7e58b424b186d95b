# A daemon without standard descriptors logs into the clock page (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** an unsynchronized host with healthy servers, after `curlewd >&- 2>&-`.
- **Cause.** Nothing reserves descriptors 0 to 2, so the page gets descriptor 2, and each log line overwrites a part of it.
- **Fix.** None has been tried.
- **Test.** The expected failure `test_daemon_with_closed_standard_descriptors_keeps_its_log_out_of_the_page` in `tests/system/test_open_process_bugs.py`.
