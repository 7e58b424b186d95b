# Recent timestamps are `too_old` after a daemon start (partly open)

- **Found by** the model tester of the clients.
- **Shows as** `too_old` for timestamps as young as 2.3 s, for about 22 s after a restart. With `poll_interval = "125ms"` the age
  is 0.16 s, also for counter values, and the settled page covered 8 s. No answer is wrong.
- **Cause.** The page holds 63 segments, and for `kAcquisitionDuration` the daemon publishes one for each exchange.
- **Fixed** after those 20 s. A token bucket of 10 segments, refilled five times a second, paces the updates that exchanges cause. A deferred one follows by a timer.
  Corrections, withdrawals, and updates that an answer or its freshness needs do not wait, so a host whose bound [hovers at 1 ms](bug-history-grows-near-bound-limit.md) can still pass that rate.
- **Attempt** for the first 20 s. The same pacing kept 10 s from the start, but broke promise 2: liars' replies used up the tokens while the rate bound was wide, and the bound was up to 1.28 times that with their silence.
  With waits that widen the bound by at most 3%, that was 1.035, but the first 5 to 8 s were `too_old` again, and a restart's bound in `BoundWidensOnceToWhatTheRemainingServersProve` was 354 us instead of 348, over its limit.
  Both were undone. A larger ring would cost no bound, but changes the page's layout.
- **Tests.** `PageUpdateTest.RingReachesBackTenSecondsAfterTheAcquisition`, and the expected failure `test_recent_timestamp_converts_after_a_daemon_start`.
