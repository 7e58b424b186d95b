# A complete slice stays complete when a late event is lost (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** 0 of 1 events and exit code 0, after the file was deleted before the merger read it.
- **Cause.** A source's state only rose.
- **Fix.** The listed bytes raise the file's required end: [stream-lattice](stream-lattice.md).
- **Test.** `test_late_event_whose_file_is_gone_gives_a_complete_slice_a_counted_gap` and `SliceThatLacksAListedBlockHasAGapUntilItIsRestored`.
