# File numbers restarted in a restored directory

**Found by:** a model tester of 0.6.0.

**Symptom:** After a restore by `tar`, numbers began at 0, and 50 of 120 archived events were overwritten.

**Cause:** The number was only in an extended attribute.

**Fix:** It is always in `.NAME.next` too.
See [the writer's invariant](writer-files.md).

**Test:** `ContinuesItsNumbersInACopyOfItsDirectoryWithoutAttributes`.
