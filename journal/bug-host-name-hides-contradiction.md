# A new host name hides a contradiction

**Found by:** the tester who reviewed the last fixes of the daemon.

**Symptom:** A daemon without `/etc/machine-id` restarted under another host name in the same boot, and all servers stepped back by 200 ms.
If the step preceded the new name, `restamp --boot-id` converted the contradicted answers as `synchronized`. If it follows,
`audit --machine-id` with the old name grades them `proved`. A disproof of declarations is hidden in the same way.

**Cause:** [The host name is the history's machine ID](bug-clone-adopts-history.md), and contradictions are found for each machine ID alone.
`IndexedHistory` selected the boot's blocks of both IDs, but kept only the contradictions of the last.

**Fix:** `IndexedHistory` keeps the contradictions of every machine ID that has a selected block.

**Cost:** If clones with one boot ID share a directory, a time that is contradicted for one is `unknown` for all.

**Still open:** Evidence that is recorded under the new name contradicts no answer of the old one, in the audit or in `restamp`. No fix was
attempted. It would have to tell a renamed machine from a clone, by the boot ID and the page's run. A persistent `/etc/machine-id` avoids the bug.

**Test:** `IdentityChangeTest.RestampRefusesAnswersThatWereContradictedBeforeANewHostName`. The expected failure is
`StepBackAfterANewHostNameContradictsTheAnswersOfTheOldName`.
