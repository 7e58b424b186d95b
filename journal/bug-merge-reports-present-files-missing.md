# Two false reports of missing stamp files (open)

- **Found by** the model tester of [the merge's exit code](merge-exit-code.md), whose fixes introduced both.
- **Shows as** exit code 2 although the output has every event.
- **Cause.** The identifier of a series at the root of an ext4 volume now includes the volume's, so files of 0.6.0 in another directory form a second series.
  Separately, one overlap of two writers makes the check distrust the neighbours of every missing file of the series.
- **Fix.** None yet. Both changes stay, because without them two volumes become one source, and a missing file passes.
- **Test.** None.
