# A wrong estimate misdates the next boot

**Found by:** the model tester of the fleet audit's fixes.

**Symptom:** All servers go 900 s ahead. The host reboots with a correct system clock and no servers. An audit with `--from` and `--to` inside that boot reports `gap` instead of `unsynchronized`. The host fails in both cases.

**Cause:** Since [an earlier fix](bug-misdated-outage-passes-audit.md), `SpanDater` dates a boot without an estimate after the last estimate, even a wrong one.

**Open.** No fix was attempted. The earlier bug was worse, because it passed a host.

**Test:** the expected failure in `test_correct_system_clock_dates_an_outage`.
