# Events after a host's `to` are dropped silently (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** 116 of 400 events in complete slices.
- **Cause.** A slice after `to` never listed the host.
- **Fix.** It lists a reachable host, and expects it where it has events: [stream-membership](stream-membership.md).
- **Test.** `test_events_after_to_are_merged`.
