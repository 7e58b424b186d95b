# A disproof missed every later use of its declaration

**Found by:** a model tester of 0.6.0.

**Symptom:** A host that got a false `min_delay` 20 s after another had disproved it was `proved`, with answers that missed by 4 ms.

**Cause:** A disproof applied only to uses that began before it.

**Fix:** It applies to every use. One in a history's first block is shared too. See [the invariant](audit-positive-evidence.md).

**Test:** `StepEvidenceTest.DisproofAppliesToALaterUseOnAnotherHost`.
