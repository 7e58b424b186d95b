# Recent timestamps are `too_old` after a daemon start (open)

- **Found by** the model tester of the clients.
- **Shows as** `too_old` for timestamps as young as 2.3 s, for about 22 s after a restart. With `poll_interval = "125ms"` the age
  is 0.16 s, also for counter values, and the settled page covers 8 s. No answer is wrong.
- **Cause.** The page holds 63 segments, and for `kAcquisitionDuration` the daemon publishes one for each exchange.
- **Fix.** None was tried. Ten seconds need a mean spacing of 160 ms. Such a limit must exempt corrections and withdrawals, and
  [widens the first bounds](publication-cadence.md#exceptions).
- **Expected failure.** `test_recent_timestamp_converts_after_a_daemon_start`.
