# A wrong estimate misdates the next boot

**Found by:** the model tester of the fleet audit's fixes.

**Symptom:** All servers go 900 s ahead. The host reboots with a correct system clock and no servers. An audit with `--from` and `--to` inside that boot reports `gap` instead of `unsynchronized`. The host fails in both cases.

**Cause:** Since [an earlier fix](bug-misdated-outage-passes-audit.md), `SpanDater` dates a boot without an estimate after the last estimate, even a wrong one.

**Fix:** No record shows which clock was wrong, so the outage fills the gaps at both dates. Only the later one extends the default period.

**Cost:** One outage can be counted twice as `unsynchronized`, in place of a gap. The earlier copy has no reasons.

**Test:** `test_correct_system_clock_dates_an_outage`.
