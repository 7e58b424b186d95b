# A new host name at a reboot hid an earlier step back

**Found by:** the model tester of the audit's fixes.

**Symptom:** All servers stepped back by 200 ms, a host without `/etc/machine-id` rebooted with a new name, and the servers returned to true time.
The audit graded the new name's wrong answers `proved`.

**Cause:** [The search across machine IDs](bug-host-name-hides-contradiction.md) ignored the blocks before the machine's first boot. It saw only
the step forward, which a frozen machine explains.

**Fix:** If either ID is a host name, the audit and `restamp` also search with the earlier blocks. They keep the result of the search without
them, so that another machine's step forward cannot undo a later step back.

**Cost:** A second search in the same pass. Without `/etc/machine-id`, an image's evidence can contradict its clone's answers.

**Test:** `IdentityChangeTest.StepBackBeforeARebootWithANewHostNameContradictsLaterAnswers`.
