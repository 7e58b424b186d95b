# A merger publishes a manifest whose fsync had failed (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** a `complete` slice whose manifest is zeros after the next mount, when its stamp files are already deleted.
- **Cause.** Recovery read `K.manifest.next` from the page cache, and took a second `fsync` as proof. Linux had marked the pages clean.
- **Fix.** Each publication writes a new file: [stream-deletion](stream-deletion.md).
- **Test.** `WritesAnUnpublishedManifestAgainBeforeItBecomesVisible`.
