# Recent timestamps are `too_old` after a daemon start

- **Found by** the model tester of the clients.
- **Shows as** `too_old` for timestamps as young as 2.3 s, for about 22 s after a restart. With `poll_interval = "125ms"` the age
  is 0.16 s, also for counter values, and the settled page covers 8 s. No answer is wrong.
- **Cause.** The page holds 63 segments, and for `kAcquisitionDuration` the daemon publishes one for each exchange.
- **Fix.** A token bucket of 10 segments, refilled five times a second, paces the updates that exchanges cause. A deferred one follows by a timer.
  Corrections, withdrawals, and updates that an answer or its freshness needs do not wait, so a host whose bound [hovers at 1 ms](bug-history-grows-near-bound-limit.md) can still pass that rate.
- **Cost.** A narrower bound waits for up to 200 ms. One run each of `restart` (200 hosts) and declared `storm-realistic-short` (24 hosts) had no fewer answers, and 51.7% of the bounds within 50 us against 51.1%.
  The latter's p99.9 error was 26 us against 22.
- **Test.** `PageUpdateTest.RingReachesBackTenSecondsFromTheStart`, and `test_recent_timestamp_converts_after_a_daemon_start`.
