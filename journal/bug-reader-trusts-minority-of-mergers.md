# A reader takes a gap, or the stream's start, from too few mergers (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** 400 of 600 events with `--accept-gaps` in a partition, and none of the history without `--from`, both with exit code 0.
- **Cause.** Only the default mode allowed for an unreachable merger.
- **Fix.** Both need a quorum: [stream-readers](stream-readers.md).
- **Test.** `test_gap_and_default_start_need_a_quorum` and `NeedsAllButFewerThanTheCopies`.
