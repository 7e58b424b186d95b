# A short outage of a host with late events queues the whole stream

- **Found by** a model tester of 0.6.0.
- **Shows as** readers that wait 7 to 15 s after an outage of 25 s, in a stream of 6 hours and 101 hosts. The wait grows with both.
- **Cause.** The index keeps 32 late changes, and unites all older ones. A merger that missed more revises that whole interval, oldest first.
- **Fix.** The changes are united in geometrically growing groups, and awaited slices have their own queue. See [the invariant](stream-progress.md).
- **Test.** `ChangeLogTest.MissedLateChangesCoverAProportionalTime`.
