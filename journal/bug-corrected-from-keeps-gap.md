# A wrong or missing `from` leaves permanent gaps (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** gaps for a host that did not exist, which stayed after the correction. A line without `from` was accepted on an empty disk, or for a known name.
- **Cause.** A gap was final, and lines were compared only by name, and only with the own settings.
- **Fix.** A later edit overrides a source's role, and such a line is refused: [stream-membership](stream-membership.md).
- **Test.** `test_corrected_from_ends_the_gap_before_a_new_index` and `RefusesAChangeThatWouldHideASource`.
