# One late pipe made the merge fill `TMPDIR`

**Found by:** the model tester who checked the fixes of the merge.

**Symptom:** With one of three pipes 12 s late and 96 MB in `TMPDIR`, the merge had no space to reorder events, and exited with 1.

**Cause:** Since the [fix of the deadlock](bug-merge-deadlocks-on-shared-producer.md), a wait stored the other pipes without a
limit.

**Fix:** They take at most an eighth of the free space. The limit ends once one wait has lasted 30 s at it, because a shared
producer may be blocked.

**Cost:** A shared producer that needs more space is delayed once, by 30 s.

**Open:** A reader cannot distinguish an idle producer from a blocked one, so a longer wait can still fill `TMPDIR` and end the
merge with exit code 1. The alternative is the deadlock, which gave no message.

**Test:** `test_stalled_pipes_leave_free_space_until_the_timeout` in `test_merge_pipes.py`. The expected failure is
`test_waits_for_an_idle_producer_with_a_small_tmpdir`.
