# A freeze near a change of servers failed the rest of the fleet (fixed, except for about 7 s)

- **Found by** the model tester of [the rule for abandoned servers](bug-fleet-audit-passes-abandoned-servers.md), which introduced it.
- **Showed as** contradicted answers, before and after, on every host that kept the earlier servers. All servers were right, and one host froze for 300 ms up to 60 s after its reload.
- **Cause.** The replaced servers counted as abandoned until the new ones had their own quorum for over a minute.
- **Fix.** One fresh quorum suffices, once the exchanges with the replaced servers have expired, if every round trip is shorter than the step.
- **Still open.** A freeze at the reload has the records of new servers that are 300 ms ahead of the old ones, and then either set may be wrong. In the next seconds, the history does not show whose exchanges a quorum has.
- **Test.** `FreezeAfterReplacementTest`. `WitnessTest.FreezeAtAReplacementContradictsNoHostWithTheEarlierServers` is the expected failure.
