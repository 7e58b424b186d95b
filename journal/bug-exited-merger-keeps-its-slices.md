# With `--to`, a late event after one merger's exit is not merged

**Found by** a model tester of [the exit on an old status](bug-merger-exits-on-old-status.md). Open.

**How it showed.** Two mergers had the same `--to`. One was paused, and the other finished and exited. A file with four late events arrived, and 3 s later the first continued and exited with 0.
`follow` printed none of them. The events stay in their stamp file, and the mergers' next run merges them.

**Cause.** A peer that has exited at `--to` during this run counts as available, so it still owns its slices. The exit also waits for no new listing of the sources.

**Why it is open.** Taking over an exited peer would check all of its slices at the end of every run. An event that arrives just after the last exit would still need another run.

**Test.** `SliceSchedulerCopyTest.MergerRevisesTheSlicesOfAPeerThatExitedDuringItsRun` expects the bug.
