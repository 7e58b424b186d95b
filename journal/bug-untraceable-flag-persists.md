# The untraceable flag stayed set while local clocks were silent

**Found by:** the tester who reviewed the fixes of the daemon.

**Symptom:** Four of six servers named a local clock, and three of those were shut down. The host was synchronized on two
GPS servers and one local clock, but failed `audit --fail-on-violation` until a restart.

**Cause:** For [the flag](bug-audit-passes-untraceable-downtime.md), while more servers last named a local clock than may lie, a silent
server kept its reference until the servers without a local clock had a quorum alone. That rule also passed wrong answers: with three imprecise GPS
servers as a quorum, the bound still came from local clocks that were 400 us ahead.

**First attempt:** It cleared the flag once any quorum had given agreeing replies after the silent servers' last exchanges expired. The next
tester showed that the published bound still came from the silent clocks then, for 7 to 30 s, so it was reverted.

**Fix:** A silent server also keeps its reference while its limits can set an end of the bound: until they expire, or more servers than may lie
have tighter ones at each end. With that alone, the tester's script still found wrong answers passed for 3 s, because the bound keeps excluding
servers that the local clocks have outvoted. So each end of the served bound must also follow from a server without a local clock.

**Cost:** Beside less precise servers, the flag lasts until the silent servers' limits have widened past theirs, which takes up to 3 minutes.

**Test:** `TraceabilityTest.QuorumWithOneLocalClockSupersedesSilentLocalClocks`, `BoundOfSilentLocalClocksIsFlaggedBesideATraceableQuorum`,
`BoundThatStillComesFromSilentLocalClocksIsFlagged`, `BoundThatStillExcludesOutvotedTraceableServersIsFlagged` and `FlagEndsOnlyAfterTheBoundOfSilentLocalClocks`.
