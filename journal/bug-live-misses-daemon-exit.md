# A live run misses a daemon's exit after its last probe (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** `passed` after a SIGSEGV.
- **Cause.** Only a probe checked the process.
- **Fix.** It is also checked before each signal that ends it.
- **Test.** `test_daemon_that_exits_after_its_last_probe_makes_the_run_invalid`.
