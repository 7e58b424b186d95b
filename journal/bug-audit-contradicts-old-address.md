# A disproof at a new address contradicts answers from the old one, if the declaration is unchanged

**Found by:** the model tester who checked the fixes of the audit.

**Symptom:** Three servers moved to nearer addresses, by DNS or a reload, and kept their declarations. The earlier,
right answers became `contradicted`.

**Cause:** One use of a declaration covered both addresses, which [the first fix](bug-audit-contradicts-replaced-server.md) overlooked.

**Fix:** The disproof starts at the change of address, if every recorded round trip before it met the declaration and
none after it did.

**Cost:** A false declaration that a queue hid for as long as the old address was used stays undetected, as it does without a move.
So does one whose queue drains within seconds of the move, because a block records only the last estimate of the round trip.

**Still open:** If the new address met the declaration at first, it may be the same route renumbered, so its disproof
still reaches the old one. Sparing that would pass wrong answers. The same holds if the server returns to the old address with
the disproved declaration, which the host does not check again.

**Test:** `DisproofScopeTest.NearerAddressesWithUnchangedDeclarationsKeepEarlierAnswers`. The expected failure is
`LaterShorterRouteToNewAddressesKeepsEarlierAnswers`, and `QueueThatDrainsAfterRenumberingContradictsEarlierAnswers` has the wrong answers.
