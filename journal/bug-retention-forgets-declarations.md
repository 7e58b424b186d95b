# The audit passed wrong answers whose declarations were in deleted files

**Status:** Closed: an expiry keeps the blocks with evidence, and the checkpoint is gone; see [the redesign](audit-evidence.md). The rest describes 0.5.0.

**Found by:** a model, with a deletion just after a disproof. `RandomDeclarationsTest`, with a deletion after each block, found the longer cases.

**Symptom:** After the size limit had deleted a file, wrong answers in the next one changed from `contradicted` to `proved`. That happened in 128 of 200
random histories, for up to 6 minutes.

**Cause:** An answer can rest on the declarations of an earlier block: for 2 s after their disproof or removal, and throughout a holdover or a carried bound.
A false declaration also counts as a liar for 3 more minutes. The checkpoint had the disproofs, but not the uses to which they apply.

**Fix:** Version 4 of the checkpoint has the start of the open holdover, and the uses that can affect it. Without a checkpoint, a declaration that is
already disproved in the oldest block counts as disproved in that block.

**Cost:** About 80 bytes for each such use. Earlier builds read the new checkpoint as corrupt. If files are lost while more declarations are disproved than
servers may lie, the oldest block is contradicted even if its answers were right.

**Limit:** If files are removed by hand, nothing shows a declaration that was withdrawn in them. Copy them back for the audit.

**Test:** `RandomDeclarationsTest`, `StepCheckpointTest.DeletionAfterADisproofPassesNoWrongAnswer` and `ArchivalAfterADisproofPassesNoWrongAnswer`.
`DeletedDisproofDoesNotContradictLaterAnswers` is their control.
