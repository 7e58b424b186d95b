# A restart cleared the untraceable flag of a wrong bound

**Found by:** the model tester of the audit's fixes.

**Symptom:** Four local clocks were 400 us ahead beside two imprecise GPS servers, and two of them fell silent. After a restart of the daemon,
the audit passed 35 s of answers that missed true time by up to 300 us. It also did if the silent servers returned as imprecise GPS servers.

**Cause:** [The check of the served bound](bug-untraceable-flag-persists.md) was skipped unless a quorum still named local clocks, and a restart
does not restore the references. The check also used each server's accumulated limits, which can date from when it was a local clock.
A restart while time was withheld, as after a refused jump, restored the bound without the flag.

**Fix:** The flag always lasts until each end of the served bound has followed from a single reply that names no local clock. Only replies
after the last fresh quorum of local clocks count. The calibration saves the flag with the bound, in a bit that 0.4.0 ignores.

**Cost:** After local clocks regain a less precise reference, the flag lasts until the bound has widened to that precision.

**Test:** `TraceabilityTest.RestoredBoundOfSilentLocalClocksIsFlagged`, `RestoredBoundOfSilentLocalClocksIsFlaggedAfterARefusedJump` and
`BoundOfFormerLocalClocksIsFlagged`.
