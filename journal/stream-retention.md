# Retention and the removal of a merger need proof

**Problem.** The retention deleted everything before the stream's first slice, which was "now" after [the loss of `settings`](bug-retention-deletes-slices-without-settings.md).
Its guard was a watermark that [the clock had seeded](bug-wrong-first-clock-defeats-retention-guard.md). The operator's checks
[for a removal](bug-merger-removal-check-passes-without-copies.md) and [for `--to`](bug-merger-exits-without-copies.md) ignored missing copies.

**Invariant.** As in [stream-deletion](stream-deletion.md), a deletion needs proof. A slice expires only by its age, according to both the system clock and the median
current watermark of the reachable sources. Work counts as done only when nothing is queued, running, to be retried or waiting.

| Option | Result |
| --- | --- |
| The highest watermark | One host in the future defeats it. |
| The lower median, or a median that includes unreachable hosts | One paused host of two, or a dead half of the fleet, would fill the disk. |
| Poll the sources and delete before every start's first write | It delays each start's first heartbeat by up to 5 s, which causes a takeover. A merger now tries its first writes, and repeats them after the retention if they have failed. |
| A flag for pending work in the status | A peer without `--to` that waits for a dead host in later slices would keep this merger from exiting. The status has the first pending slice instead. |
| Read a removed merger until its slices are copied | It needs a new option. Refusing to remove `--copies` mergers at once needs none. |

**Cost.** Nothing expires while no source is reachable. With `--copies 1`, a removal takes one more restart.

**Model.** `RetentionWorld` steps the clocks by 30 minutes, also at a first start, and checks each deletion against true time. It fails at seed 3 if the first slice
limits the deletion, and at seed 0 if the clock alone does.
