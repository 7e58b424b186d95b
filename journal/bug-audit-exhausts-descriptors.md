# An archive exhausted the audit's descriptors

**Found by:** a model tester of 0.6.0.

**Symptom:** With about 64 `.evidence` files for each host, intact records were defects and gaps.

**Cause:** Each file's stream kept a descriptor.

**Fix:** A file is open only during each read of 128 KiB.

**Test:** `HistoryMergeTest.EvidenceFilesOfAnArchiveAreNotOpenAtOnce`.
