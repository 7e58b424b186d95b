# The upgrade seals the slice after a removed host's `to` (fixed)

- **Found by** a model tester of the fixes after 0.6.0.
- **Shows as** readers that waited at a slice which 0.6.0 had completed.
- **Cause.** The new margin of a lifetime added the dead host to that slice.
- **Fix.** A stored slice takes an adjacent host only while it is reachable: [stream-membership](stream-membership.md).
- **Test.** `test_stream_upgrade.py`.
