# A reader with blocked output exits with 0 after a revision (fixed)

- **Found by** a model tester.
- **Shows as** a `follow --to` that exits with 0 and no message, although a late event of its time had been on both mergers for 5 s.
- **Cause.** A poll over HTTP returns the answers to the previous poll. After the last slice, that was from before the slice was printed, however long the consumer had taken.
- **Fix.** If the output of the last slice or of a revision has taken over 0.5 s, the reader waits for new statuses. A blocked merger then delays the exit by 2 s.
- **Test.** `test_reader_reports_a_revision_that_was_stored_while_its_output_blocked`.
