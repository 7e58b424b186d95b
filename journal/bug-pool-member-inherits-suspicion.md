# A pool's new member inherits a suspect declaration

**Closed in 0.6.0** by [votes from the configuration](votes-from-configuration.md).

**Partly fixed in 0.5.0.** No answer is wrong.

**Found by:** the model tester of the core, in a cluster run.

**Symptom:** A lying member made its entry's `min_delay` suspect. The entry moved to an honest member, and the
declaration stayed ignored. That widens the bound and keeps the alarm, until near servers confirm the declaration.

**Cause:** The state belongs to the entry, and did not record its evidence.

**Fix:** The entry records whether a server's residence times were the only evidence. Such a suspicion ends after 3 minutes with another machine whose lowest
round trip is 0 to 60 us above the declared sum. A conflict with the bound, a contradiction, or more ignored declarations than servers may lie keep it.

**Cost:** If the route did get shorter by less than the residence time, and a constant queue hides that from the new member, the host trusts the declaration as a new host would.

**Rejected:** A reset at each move, which would restore a false declaration after a shared route changed.

**Tests:** `PoolDeclarationTest`.

## Open

A member whose time is wrong gives the same exchanges as a shared route that changed its asymmetry. Without near servers, the new member's exchanges do not
tell the two apart, so that suspicion stays. So does any suspicion after a reload or a restart. The expected failure is `NewMemberEndsASuspicionFromAnOffset`.
