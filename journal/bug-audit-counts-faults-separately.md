# The audit counted false declarations apart from liars and faulty relays (fixed)

- **Found by** a model tester of 0.6.0, by reading, for relays. A model then found the same for liars.
- **Showed as** `proved` for answers that missed true time, on a host with f = 2, two outvoted servers and two declarations that it disproved later.
- **Cause.** Declarations were in doubt only if they alone had more than f votes. But the bound tolerates f faulty votes of any kind together.
- **Fix.** Outvoted servers count with a host's disproved declarations, and those count with its faulty relays; see [positive evidence](audit-positive-evidence.md).
- **Test.** `StepEvidenceTest.FalseDeclarationsCountTogetherWithOutvotedServers` and `RelayEvidenceTest.FaultyRelaysCountTogetherWithTheHostsFalseDeclarations`.
