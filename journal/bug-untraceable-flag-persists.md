# The untraceable flag stayed set while local clocks were silent

**Found by:** the tester who reviewed the fixes of the daemon.

**Symptom:** Four of six servers named a local clock, and three of those were shut down. The host was synchronized on two
GPS servers and one local clock, but failed `audit --fail-on-violation` until a restart.

**Cause:** For [the flag](bug-audit-passes-untraceable-downtime.md), a silent server kept its reference until the servers
without a local clock had a quorum alone. The manual requires any fresh quorum without that server.

**Fix:** A silent server stops counting once a quorum has given agreeing replies after its last exchange expired. Earlier replies
do not count, or local clocks that fail together would clear the flag as they expire one by one.

**Cost:** None.

**Test:** `TraceabilityTest.QuorumWithOneLocalClockSupersedesSilentLocalClocks` and
`LocalClocksThatFailOneByOneLeaveTheHoldoverFlagged`.
