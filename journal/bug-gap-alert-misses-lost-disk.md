# `CurlewStreamGap` misses a lost disk (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** no rise of its metric for 12 slices with a gap.
- **Cause.** Only a slice's first revision was counted, and that was sealed.
- **Fix.** Each revision in which a source gets a gap counts: [stream-lattice](stream-lattice.md).
- **Test.** `test_late_event_whose_file_is_gone_gives_a_complete_slice_a_counted_gap`.
