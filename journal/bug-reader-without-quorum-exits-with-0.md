# A reader without a quorum omitted stored events, and exited with 0

**Status:** Fixed.

**Found by:** a model tester of a cluster's record.

**Symptom:** `follow --from --to` reached only a dead merger's directory, of three. It printed 5 of a slice's 10 stored events, and nothing on standard error.

**Cause:** A complete revision needs no quorum, so that readers continue in a partition. They read the slice again when a merger returns, but nothing covered an exit before that.

**Fix:** At `--to`, the reader waits for each status once more. Without a quorum it then exits with 1, after its output. `--sealed` accepts incomplete slices anyway, and keeps exit code 0.

**Test:** `test_reader_without_a_quorum_fails_at_its_end`.
