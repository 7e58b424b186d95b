# A reader outputs an older revision if a download fails (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** 300 of 400 events with exit code 0, from the stale copy of a past takeover.
- **Cause.** It tried the next revision whatever that had, and ended at `--to` with retries pending.
- **Fix.** It takes only a revision with the events of every manifest that it has read: [stream-readers](stream-readers.md).
- **Test.** `test_older_revision_does_not_replace_one_that_cannot_be_downloaded` and `TakesNoRevisionThatHidesTheEventsOfAnotherManifest`.
