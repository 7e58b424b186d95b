# The audit certified wrong answers after a slow correction of the servers

**Found by:** the model tester of the operator's tools.

**Symptom:** Six servers were 2 ms ahead and were corrected 30 s apart, or 5 ms ahead and corrected during an outage.
The host reported a contradiction, but `audit` and `restamp` accepted the earlier answers.

**Cause:** The step check allowed the oscillator 100 ppm for the whole time without answers: 3 ms in 30 s.

**Fix:** That error is allowed for 3 s, which gives the documented 0.3 ms. The rest gets the segment's own rate bound
and its growth. After a contradiction alarm the growth is left out, and the step is measured from the last fresh
segment, because the host has shown that its holdover bound does not explain the change.

That first version passed in virtual time and still failed with real programs: at three against three, the host answered
for 0.3 s with a bound of 700 us that overlapped both times. The last fresh segment now stays the reference through further
contradictions, and is compared again whenever the new bound has halved, until 30 s pass without either.

**Cost:** An oscillator that runs fast beyond its envelope during an outage now looks like servers that step back, and
contradicts all earlier time. The two give the same timestamps.

**Test:** `LateEvidenceTest.ServersThatAreCorrectedOneAtATimeContradictEarlierAnswers` and
`ServersThatAreCorrectedDuringAnOutageContradictEarlierAnswers`;
`DriftInsideTheEnvelopeDuringAnOutageContradictsNothing` is the control.
