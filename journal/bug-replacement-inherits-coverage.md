# A replacement inherits the coverage of the host that it replaces (fixed)

- **Found by** a model tester of the fixes after 0.6.0.
- **Shows as** complete slices with 0 of 392 events of the new host, if the old one had run past its `to`.
- **Cause.** Coverage belonged to the name, and never fell. Likewise, a new host with an old index completed the lost host's slices.
- **Fix.** Coverage belongs to one lifetime: [stream-membership](stream-membership.md).
- **Test.** `test_replacement_inherits_no_coverage_from_a_host_that_outlives_its_to` and `test_replacement_with_an_old_index_completes_no_slice_of_the_lost_host`.
