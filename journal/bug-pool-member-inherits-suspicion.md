# A pool's new member inherits a suspect declaration

**Found by:** the model tester of the core, in a cluster run.

**Symptom:** A lying member made its entry's `min_delay` suspect. The entry moved to an honest member, and the
declaration stayed ignored. That widens the bound and keeps the alarm, until near servers confirm the declaration.

**Cause:** The declaration and its state belong to the entry: `ServerSet::set_address` keeps `declaration_state`, and
`confirm_path` restores it into the new path.

**Still open:** No fix was built. A reset at each move would be unsafe: the state does not record whether a lie or a
shorter shared route caused it, and in the second case the host would trust a false declaration again.

**Test:** The expected failure is `PoolDeclarationTest.NewMemberStartsWithATrustedDeclaration`.
