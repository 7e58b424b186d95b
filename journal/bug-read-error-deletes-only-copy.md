# One read error makes a merger delete a slice's only copy (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** a slice with 1 of its 1,001 events, after one `EIO` while a single merger revised it.
- **Cause.** A failed read was reported like a wrong checksum, and replaced data was always unlinked.
- **Fix.** A read error is never damage, and data stays until a revision includes it: [stream-deletion](stream-deletion.md).
- **Test.** `test_read_error_does_not_replace_the_only_copy` and `KeepsReplacedDataUntilARevisionIncludesItsEvents`.
