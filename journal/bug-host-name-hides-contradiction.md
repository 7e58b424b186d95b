# A new host name hid a contradiction

**Found by:** the tester who reviewed the last fixes of the daemon.

**Symptom:** A daemon without `/etc/machine-id` restarted under another host name in the same boot, and all servers stepped back by 200 ms.
If the step preceded the new name, `restamp --boot-id` converted the contradicted answers as `synchronized`. If it follows,
`audit --machine-id` with the old name grades them `proved`. A disproof of declarations is hidden in the same way.

**Cause:** [The host name is the history's machine ID](bug-clone-adopts-history.md), and contradictions are found for each machine ID alone.
`IndexedHistory` selected the boot's blocks of both IDs, but kept only the contradictions of the last.

**Fix:** `IndexedHistory` keeps the contradictions of every machine ID that has a selected block. If a history has several IDs, the audit and
`restamp` also search the blocks of all the machine's boots as one history, together with all later blocks if either ID is a host name.
That only adds contradictions: another ID's answers still do not count.

**Cost:** Such a history is read once more. A clone without `/etc/machine-id`, or with the same boot ID, looks like a renamed machine, so its
evidence contradicts the image's answers in its directory too.

**Test:** `IdentityChangeTest.RestampRefusesAnswersThatWereContradictedBeforeANewHostName`,
`StepBackAfterANewHostNameContradictsTheAnswersOfTheOldName`, and `test_step_back_under_another_machine_id`.
