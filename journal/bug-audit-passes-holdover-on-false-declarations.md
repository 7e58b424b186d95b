# The audit passed a holdover that rested on false declarations

**Found by:** the model tester who checked the fixes of the audit. A model found the last four causes, by reading and
with `RandomDeclarationsTest`.

**Symptom:** False declarations were removed while the daemon was stopped, and later disproved. The wrong answers that
the page had given during the downtime stayed `proved`.

**Cause:** The audit applied a block's declarations to its answers. An answer in a holdover, or one that a restarted
daemon recovers, rests on the declarations of an earlier block. Four more paths led to the same verdict:

| Cause | Fix |
| --- | --- |
| A daemon that was killed in its first 8 s never wrote its declarations. | The first status with a declaration is written at once. |
| A disproof spared smaller declarations, although the round trip was below them too. | The recorded round trip counts. |
| After the host had lost its calibration and used a disproved declaration again, the audit recorded no use. | A use is skipped only while the block marks it as disproved. |
| When other servers narrowed the bound until it excluded a path, the host dated a change of route on that path, which excused all earlier answers. | The path's own earlier limits must exclude the exchange too. |

**Fix:** `HoldoverTracker` finds each period from a quorum's last replies to the next fresh segment. After a restart,
only a segment of the new daemon ends it. A contradicted period that reaches into a holdover lasts until its end.

**Cost:** One more block at a start with declarations. The audit keeps about 50 bytes for each holdover of a host that
has used declarations. A holdover that starts within seconds of a removal is contradicted even if the host had replaced
its bound.

**Test:** `InheritedDeclarationTest`, and `test_downtime_before_false_declarations_are_removed_is_contradicted` in
`tests/system/test_audit_downtime.py`. `RandomDeclarationsTest` runs 100 sequences of reloads, crashes, outages and
changes of route; 6,000 passed once.
