# An empty merger that missed its peer kept the default slice length

**Status:** Fixed.

**Found by:** a model tester of the stream at its limits.

**Symptom:** A stream had slices of 100 ms. A merger without `--slice-length` restarted on an empty disk while its link to the peer was cut for 2 s. It kept 500 ms for good, and every new reader exited with 2.

**Cause:** The default applied if no peer answered one attempt, and was then final.

**Fix:** Until a merger has compared its slices with its peers', a length that no option gave yields to that of a peer which has. The merger exits, and its next start moves its slices to a hidden directory and adopts the peer's length.
Waiting for a peer at the start was rejected: with default options, a merger must continue on an empty disk while its peer is dead.

**Test:** `test_merger_that_missed_its_peer_adopts_the_slice_length`.
