# `restamp` refused the counters of a container with its own boot ID

**Found by:** the model tester of the writer's and the merge's fixes.

**Symptom:** No option converted them.

**Cause:** Every other ID in the `boot_id` column counted as another boot.

**Fix:** `--boot-id` overrides, with a warning, an ID that all rows have and the history lacks.

**Cost:** One more scan of the history. An input with several IDs must be split. A boot whose history is gone looks the same,
so an operator who names another boot for it gets wrong times, as for rows without an ID. The error that lists the boots says so.

**Test:** `test_option_overrides_only_an_unrecorded_boot_id`.
