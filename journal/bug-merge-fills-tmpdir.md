# One late pipe made the merge fill `TMPDIR`

**Status:** Closed by [the checked merge](checked-merge.md): pipes need their size in `TMPDIR`, and the merge fails before any output without it.

**Found by:** the model tester who checked the fixes of the merge.

**Symptom:** With one of three pipes 12 s late and 96 MB in `TMPDIR`, the merge had no space to reorder events, and exited with 1.

**Cause:** Since the [fix of the deadlock](bug-merge-deadlocks-on-shared-producer.md), a wait stored the other pipes without a
limit.

**Fix:** They take at most an eighth of the free space. Once one wait has lasted 30 s at that limit, the merge looks in `/proc`
for the writers of the awaited pipe. If it finds some, and none writes another input, the limit becomes a half and the wait continues.
Otherwise a shared producer may be blocked, and the limit ends.

**Cost:** A shared producer that needs more space is delayed once, by 30 s.

**Open in 0.5.0:** A shared producer behind a filter, such as `gzip`, looks separate. If it needs over half of the free space, the merge waits
without end, as 0.4.0 did for any shared producer, and warns unless `--json` is given. An idle producer that `/proc` does not show,
such as another user's or one that has yet to open its FIFO, can still fill `TMPDIR` and end the merge with exit code 1.

**Test:** `test_stalled_pipes_leave_free_space_until_the_timeout`, `test_waits_for_an_idle_producer_with_a_small_tmpdir` and
`test_warns_of_a_long_wait_without_storage` in `test_merge_pipes.py`. The expected failure is
`test_stops_if_a_producer_behind_a_filter_is_blocked`.
