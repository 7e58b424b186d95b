# A restore under a running publisher hid events or blocked slices

**Found by:** a model tester of 0.6.0.

**Symptom:** An old page gave complete slices with 100 of 200 events. A page of another index kept slices sealed.

**Cause:** Only the listing was checked for being a copy, and only at a start.

**Fix:** Pages have the same mark, and a copied one starts a new index at any time.
See [the host's completeness](host-completeness.md).

**Test:** `PageThatIsRestoredFromABackupGivesANewIndex`.
