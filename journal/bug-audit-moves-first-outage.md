# The audit moves a correctly dated first outage (open)

- **Found by** the second model tester of the audit's fixes.
- **Shows as** a default report that grades the downtime after a first boot without servers as `unsynchronized`, and omits that boot's dates.
  `--to` alone at that boot's end is refused. The host still fails.
- **Cause.** Records before a host's first estimate count only by their duration, so that [a wrong system clock fails no other host](bug-unsynchronized-host-fails-fleet.md).
  That is a regression where the clock was right.
- **No fix was tried,** for lack of time. The host's own report could keep the dates, and only the fleet's period use the duration.
- **Test.** The expected failure `test_first_outage_with_a_correct_system_clock_keeps_its_date`.
