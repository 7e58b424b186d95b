# A `suspend` event fails a run falsely

- **Found by** a model tester of 0.6.0.
- **Shows as** `failed` in `live`, or in `simulate` while the daemon is down.
- **Cause.** Only a running daemon got the suspended time, and not the probes' reader.
- **Fix.** The suspended time belongs to the machine. A live reader gets it with its counter, and makes the library's own check.
  A simulated reader has no answer until a daemon has accepted that time, which a restarted one now does too.
- **Tests.** `test_suspend_without_a_running_daemon_breaks_no_promise` in `test_simulate_events.py`, and `test_suspend_breaks_no_promise` in `test_live_verdicts.py`.
