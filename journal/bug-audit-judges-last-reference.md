# The audit judged traceability by each server's last reply

**Found by:** the model tester of the operator's tools.

**Symptom:** Seven seconds in which all servers named `LOCL` passed. A host that ran on three GPS servers failed for
good because three stopped servers had last named `LOCL`.

**Cause:** Each status overwrote the reference in the open block, and a silent server kept its reference without limit.

**Fix:** A local reference stays for the rest of its block. A new block at each change was rejected, because one server
could then multiply the size of the history. A silent server stops counting once the host has a fresh quorum without it,
but not in a holdover. [One case](bug-untraceable-flag-persists.md) was fixed later.

**Cost:** An untraceable period is rounded outward to blocks of up to 10 s.

**Test:** `TraceabilityTest.LocalClocksBetweenTwoWritesAreRecorded` and
`SilentServersCountOnlyUntilTheOthersHaveAQuorum`.
