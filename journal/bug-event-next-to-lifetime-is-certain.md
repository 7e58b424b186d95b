# An event next to a host's `to` is wrongly certain (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** `uncertain` 0 for an event that overlapped the last one of that host.
- **Cause.** The adjacent slice did not read the host.
- **Fix.** A slice within 1 ms of a lifetime reads it: [stream-membership](stream-membership.md).
- **Test.** `test_events_on_both_sides_of_a_to_are_uncertain`.
