# A `suspend` event fails a run falsely (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** `failed` in `live`, or in `simulate` while the daemon is down.
- **Cause.** Only the daemon gets the suspended time, and not the probes' reader.
- **Fix.** None was tried.
- **Test.** The expected failure `test_suspend_without_a_daemon_breaks_no_promise`.
