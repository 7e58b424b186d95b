# With NTS, a duplicated reply was not noticed

**Found by:** the model tester of the core.

**Symptom:** Six honest chronyd servers sent each reply on two links, and the timestamped copy waited in a queue. With `nts = true`,
proved answers excluded true time by up to 530 us.

**Cause:** `PacketProtector` forgot a request at its first reply, so the copy counted as an authentication failure. The association
never [restarted the interleaved sequence, or rolled back a duplicated request](bug-duplicated-request-timestamp.md). Symmetric keys were not affected.

**Fix:** `NtsClient` passes the origin and receive timestamps of an authentic reply to an answered request on, also just after a change of keys. They are in an
unsynchronized header, which cannot become a measurement. A duplicate supplies no cookie, ends no silence and confirms no redirect. A packet
without a valid authenticator is treated as before.

**Cost:** A rejected packet is also authenticated with the previous keys. Whoever can replay authentic packets can now cause what a duplicating network causes without NTS:
basic mode, and a rollback of up to 5 s once in 1,024 requests. Both only widen the bound.

**Test:** `NtsDuplicateTest`, `NtsClientTest.ReplayedReplyDoesNotEndASilenceOrAddCookies` and `InterleavedModeTest.DuplicateCountsOnlyWithAValidMac`.
