# The publisher skipped a hidden stamp file

**Found by:** a model tester of 0.6.0.

**Symptom:** Slices were complete without the events of `.feed.stamps`, and nothing named the file.

**Cause:** The name was filtered before any check.

**Fix:** The writer refuses the name in a published directory. Such a file stops the watermark, and is named.
See [the host's completeness](host-completeness.md).

**Test:** `HiddenNameIsRefusedOrHoldsTheWatermark`.
