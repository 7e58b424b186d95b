# Two false reports of missing stamp files (fixed)

- **Found by** the model tester of [the merge's exit code](merge-exit-code.md), whose fixes introduced both.
- **Showed as** exit code 2 although the output had every event.
- **Cause.** The identifier of a series at the root of an ext4 volume came to include the volume's, so files of 0.6.0 in another directory formed a second series.
  Separately, one overlap of two writers made the check distrust the neighbours of every missing file of the series.
- **Fix.** The volume changes only the lower half of the identifier, which in 0.6.0 is the checksum of the name. The merge links such a file of 0.6.0 to the next or previous number with the same upper half, host and name.
  An overlap now concerns only the gaps at which one of its writers was open, and each such writer's own next file limits the gap.
- **Test.** `test_series_at_the_root_of_a_volume_continues_that_of_0_6_0` and `test_overlap_of_two_writers_concerns_only_their_files`.
