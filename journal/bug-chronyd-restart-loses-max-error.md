# A restarted chronyd counts as in holdover for several polls

**Closed in 0.6.0** by [a declared healthy state](declared-healthy-state.md).

**Status in 0.5.0:** open. It widens the bound to at most the advertised root distance, and gives no wrong answer.

**Found by:** the model tester of the network fixes.

**Symptom:** A healthy chronyd with `iburst` and 32 s polls restarted. Without the fine root distance, its used error rose from `max_error = "5us"`
to about 400 us in each poll, still 130 s later. With it, that happened for one poll after a restart of the daemon.

**Cause:** Since the fix of [one-update-hides-server-holdover](bug-one-update-hides-server-holdover.md), the usual age of the reference timestamp
applies to every server. It is the lowest of the last four, so the 2 s updates of `iburst` set it for four polls. A coarse root distance rises only
every 15 s, when the timestamp is already overdue, and a rise then accounts for nothing. A new process has seen no rise at all.

**Rejected, by reasoning:** Until the first rise, the headers are those of a server whose 2 s updates have stopped.

- The latest or the highest age: one holdover would become the usual interval, and hide the next.
- A rise that ends the overdue state: one step of an otherwise constant root distance would give `max_error` back to a server that has drifted.
- The limit of 128 s for every server that has shown an update: that gave the wrong answers of the earlier bug.

**Test:** `ServerErrorLimitTest.InitialBurstOfUpdatesDoesNotMakeRegularUpdatesOverdue` is the expected failure.
