# The promises and tests that had been weakened before 0.6.0

**Problem.** A review of the history from 0f9d6d6b to 45846d31 found caveats, limits and seeds that were changed after a failing run, instead of the code. Each row has its outcome.
Model testers who had not written the changes read each restored test. Their objections are in the rows.

## A caveat instead of a fix

| # | Subject | Outcome |
| --- | --- | --- |
| A1 | Liars in turns with a visible step | Fixed by [margins from a server's own exchanges](own-exchange-margins.md). None of 5,184 traces with a visible start is wrong. |
| A2 | Promise 2's width | **Open.** `swarm` fails 0.18% of its scenarios, down from 0.42%. [Why it remains](bug-liars-widen-bound-briefly.md) |
| A3 | Hidden drift with `route_floors` | The figures are stated again. **Open:** 3 of 9,000 traces miss by up to 5 us, and the worst has 99.6%. [Attempts](hidden-drift-margin.md) |
| A4 | The inline `now()` after a suspend | Fixed: the check is exact (`SuspendEndsTheInlineRead`). |
| A5 | Rollbacks of a host | The cap of 32 is gone, and an unobserved reboot gives a gap. A rollback without a reboot has [two worlds](stream-rollback.md#what-remains). |
| A6 | A reader took any revision with more events | Fixed: [it compares the files' ranges](stream-readers.md), and a divergence is a gap. |
| A7 | A second's wait before the mergers' start | Fixed: a new stream starts at the first covered slice. The test's wait is gone. |
| A8 | Precise liars steer the estimate | Listed as open again, with an expected failure |
| A9 | Four open bugs without a test | A takeover and slow hosts are fixed, with tests in the stream's model. Each polling row has a fix or an expected failure. |

## Loosened tests and rules

| # | Subject | Outcome |
| --- | --- | --- |
| B1 | The scorer's honest width | Restored: it has no floor and no 50% allowance. |
| B2 | A miss of 25 instead of 20 us | Restored, and stricter: those traces have no miss. |
| B3 | Busy queues, seed 2861 | **Not restored.** Its worst host has 0.946, against 0.98 with 0.5.0, and moves by 0.07 with any change. The other five seeds beat 0.5.0. Each seed's fleet must now reach 0.97. |
| B4 | The stream's check trusted the product's log | Restored: it requires a gap, and checks the other hosts' events. |
| B5 | The `recovery` rule | Restored: served times must agree within 10 us. One of 13,000 scenarios fails it, untraced. |
| B6 | `test_live_sources.py` | The p99 of 100 us is restored, and eleven hosts need every answer. **The fleet's 0.99 is not:** the rebooted host waits 25 s for its ceiling, as with 0.6.0, and must answer 34%. |
| B7 | An answer from an old disk | It is compared with true time. |
| B8 | The cap of 350 us | Restored. It holds by 2 us. |
| B9 | `swarm_test` with `quiet_direction` | Restored: the width and the 1 ms limit apply. |
| B10 | Three unexplained limits | Restored: 300 seeds, 10% slack, and the workload's exact count, which is 77,041,215 and not the earlier 79e6. |
| B11 | No index after 60 s | [A likely cause](bug-new-index-waits-for-every-sync.md) is fixed, and a restart on a stalled disk has a test. |
| | `merged_event` | A killed writer needs exit code 2, and a writer without a flush is checked. |

## What the checkers did not cover

| Gap | Outcome |
| --- | --- |
| Power losses | `check-stream.sh --power-loss` and `test_power_loss.py` drop the unsynced writes of ext4. **`check-promises.sh` still only kills.** |
| Promise 2 on faulty hosts | The full form replays them, except relays, PTP hosts and those whose servers change. |
| The flag of each answer | Recorded |
| A rule on the stream's latency | **Not added.** Under two random faults at a time, few windows have a merger without one, and the rule would depend on the machine's load. The model bounds the delay of a takeover instead. |
| A true rollback | **Not added** to the stream's check. `test_stream_reboot.py` and a tester's cluster with snapshots of ext4 and XFS cover it. |
| Flagged events, and 80 ms | A run of pairs with `route_floors` must have flagged events. `completeness` covers 97 ms: the watermark's delay, less the 3 ms detour. |
| Lost disks in a detour, drift, suspends | Added. **Leap seconds, captures and fleet audits are not.** |

The stream's `durable` rule now permits the [removal of a third copy](bug-takeover-copies-fill-disk.md). A disk that the check has since replaced counts as a copy there, because the removal may have preceded that. A tester noted that this can excuse a wrong removal; `test_stream_surplus.py` has no such allowance.

## Tests that depended on load

[They run in a second pass](real-time-tests.md), after every build. One intermittent failure of the stream's check was [a real bug](bug-reader-reports-gap-for-outdated-quorum.md).
