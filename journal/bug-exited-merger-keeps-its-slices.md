# With `--to`, a late event after one merger's exit was not merged

**Status:** Fixed.

**Found by** a model tester of [the exit on an old status](bug-merger-exits-on-old-status.md).

**How it showed.** Two mergers had the same `--to`. One was paused, and the other finished and exited. A file with four late events arrived, and 3 s later the first continued and exited with 0.
`follow` printed none of them.

**Cause.** A peer that had exited at `--to` during this run still owned its slices. The exit also relied on listings that could be seconds old.

**Fix.** An exited peer has no rank, so the others revise its slices. It is not taken over, which would check all of them at the end of every run. An idle merger lists each reachable host once more before it exits.
An event after that listing needs another run, as any exit implies.

**Test.** `test_late_events_after_the_exit_of_a_peer_are_merged`, and `MergerRevisesTheSlicesOfAPeerThatExitedDuringItsRun`.
