# A failover to another address reset the estimator and lost the path

**Found by:** the model tester of the bound.

**Symptom:** One rate-limited server with two addresses kept the host from ever acquiring a rate. An outage of 8 s
before a detour moved the time by 800 us, and then ended the answers.

**Cause:** The first reply from the other address rebuilt the whole estimator, without that server's path.

**Fix:** The addresses of one machine share a path, and a failover is a change of route. A change of any other kind
resets only that server.

**Cost:** The estimate prefers the shorter of the two routes for a day, as after any change of route.

**Test:** `ReloadInvariantTest.ChangesOfOneServerResetNoOther`,
`HostFixture.FailoverToAnotherAddressKeepsTheRouteThroughADetour`.
