# `source_missing_seconds` counts complete slices (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** `CurlewStreamSourceMissing` after an outage of seconds, if the host once had a late change or a new index, and a peer restarts meanwhile.
- **Cause.** A check of an old, complete slice lists the source again. If that fails, the slice counts as waiting.
- **Fix.** None has been tried.
- **Test.** None.
