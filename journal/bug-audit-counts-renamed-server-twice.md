# The audit counts a renamed server's false declaration twice

**Status:** Closed: each use of a declaration has one vote; see [the redesign](audit-evidence.md). The rest describes 0.5.0.

**Found by:** the model tester of stamp files and the audit.

**Symptom:** Two of six servers have declarations. Both are disproved, lowered and renamed by one reload, and disproved again.
The audit graded 26.9 of 30 s `contradicted`, although none of 1.4 million answers was wrong. Without the rename it graded none.

**Cause:** `DeclarationTracker::mark_uses` matches uses by address, but keys `liar_periods_` by the name in the disproof.
The use from before the reload therefore counts under both names.

**Still open:** No fix was built, because each key that was considered can count too few liars, and so pass a wrong answer.
An address does not identify a vote: a use can have several, and they can move between servers. A use's own name is only its last one,
another server can get it later, and a checkpoint does not store a use's group. Keep a server's name after its declaration is disproved.

**Test:** The expected failure is `DisproofScopeTest.RepeatedDisproofsOfTwoRenamedServersKeepEarlierAnswers`.
`RepeatedDisproofsOfTwoServersKeepEarlierAnswers` is the same history without the rename.
