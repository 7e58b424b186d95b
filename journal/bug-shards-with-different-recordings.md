# Shards with different recorded delays form one run (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** a complete `passed`, although the run fails with the current file on both machines.
- **Cause.** The shards' digest had only the file's path.
- **Fix.** It has the contents, from the function that the snapshots use.
- **Test.** `test_shards_with_different_recordings_refuse_to_start`.
