# A live run passed although its daemons were stalled

- **Found by** a model tester of 0.6.0.
- **Showed as** `passed` after the daemons were stopped for 16 s of 30, during a lie that they never saw.
- **Cause.** A daemon's delay was measured only through a reply that waited for it, and only once the daemon reported it.
- **Fix.** A daemon stores its counter in the clock page at each event, and waits for at most 1 s. At each probe, the bench now records by how much that event is overdue,
  under the rule of 1% for the other operations. The daemon takes no part, so this also finds one that never resumes. It finds stalls of over 2 s; the lag of reads still finds shorter ones.
- **Test.** `test_stalled_daemons_make_the_run_invalid`.
