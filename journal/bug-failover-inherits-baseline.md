# A failover between two healthy servers of one name ends `max_error`

**Closed in 0.6.0** by [a declared healthy state](declared-healthy-state.md).

**Status in 0.5.0:** partly open. It widens the bound, and gives no wrong answer.

**Found by:** the model tester of the network fixes.

**Symptom:** Each name had a primary and a standby, and `max_error = "5us"`. With constant root distances of 400 and 450 us, or two reference IDs,
the bound went from 30 to 440 us, also after the return to the primary. With a primary at 10 us and an NTPsec standby, it reached 1 ms.

**Cause:** Since the fix of [restart-hides-server-holdover](bug-restart-hides-server-holdover.md), all addresses of a name share one `HeaderBaseline`.
Its `lowest_distance` never rises, and `has_varied` was never cleared.

**Fix:** On the return to an address whose own headers never varied, replies are compared with those headers. The checks of the reference
timestamp still use the evidence of all addresses.

**Open:** The standby still counts with the larger error. So does the primary after a restart on the standby, because a calibration has only the
polled address. Removing `max_error` and adding it again ends both.

**Rejected, by reasoning:** A baseline for each address. One machine with two addresses sends the same headers as these two servers if it enters a
holdover, or selects a more distant source, at the failover. Its proved answers would be wrong.

**Test:** `FailoverErrorLimitTest`. Its `HealthyStandbyWithAnotherDistanceGetsItsMaxError` is the expected failure.
