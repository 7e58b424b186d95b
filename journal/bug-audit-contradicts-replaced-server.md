# A disproof at a server's new address contradicted answers from its old one

**Found by:** the model tester of the history and the audit.

**Symptom:** Three servers were replaced under their names. A false declaration for the new paths made all earlier time
`contradicted`.

**Cause:** Equal names counted as one path although both addresses were known and differed.

**Fix:** Each use of a declaration has the set of its addresses, and a disproof reaches the uses that share one. The
name decides only where no address is known.

**Cost:** None.

**Test:** `LateEvidenceTest.DisproofAtANewAddressKeepsTheAnswersFromTheOldOne`.
