# A disproof at a new address contradicts answers from the old one, if the declaration is unchanged

**Status:** Closed: that time is graded by the bound that rests on no declaration; see [the redesign](audit-evidence.md). The rest describes 0.5.0.

**Found by:** the model tester who checked the fixes of the audit.

**Symptom:** Three servers moved to nearer addresses, by DNS or a reload, and kept their declarations. The earlier,
right answers became `contradicted`.

**Cause:** One use of a declaration covered both addresses, which [the first fix](bug-audit-contradicts-replaced-server.md) overlooked.

**Still open:** Starting the disproof at the change of address, if only later round trips were below the declaration, was undone.
The model tester of that fix had answers that were 1.4 ms wrong graded `proved`: a queue drained while the same routes were renumbered.
Both cases leave the same records. Change the declarations together with the addresses.

**Test:** The expected failures are `DisproofScopeTest.NearerAddressesWithUnchangedDeclarationsKeepEarlierAnswers` and
`LaterShorterRouteToNewAddressesKeepsEarlierAnswers`. `QueueThatDrainsAtARenumberingContradictsEarlierAnswers` has the wrong answers.
