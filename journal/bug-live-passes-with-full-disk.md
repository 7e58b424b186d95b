# A live run passes although every host's disk was full

- **Found by** a model developer, from a lead of a model tester of 0.6.0.
- **Shows as** `passed` without an alarm, after `$TMPDIR` has filled. The hosts saved nothing, so the run was not the requested scenario.
- **Cause.** The bench reads the alarms from the histories, which are on that disk.
- **Fix.** Each batch checks the free space of both scratch directories, and a full one makes the run invalid. A shorter episode than 5 s can escape that.
- **Test.** `test_full_temporary_directory_makes_the_run_invalid` in `test_live_verdicts.py`.
