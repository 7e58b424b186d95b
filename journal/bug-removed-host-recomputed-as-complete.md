# A recomputed slice is complete without a removed host (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** complete slices without that host's events, after a partition or a deleted manifest.
- **Cause.** Each start overwrote the stored list of sources.
- **Fix.** A removed name is retired and never dropped, and an empty disk waits for a peer: [stream-membership](stream-membership.md).
- **Test.** `test_recomputed_slice_of_a_removed_host_has_a_gap` and `test_merger_with_an_empty_disk_merges_no_past_slice_until_a_peer_answers`.
