# A replacement under a lost host's name makes its slices complete (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** complete slices with 0 of 200 events, and exit code 0.
- **Cause.** The current line counted as the only lifetime that the name had ever had.
- **Fix.** The table keeps every lifetime: [stream-membership](stream-membership.md).
- **Test.** `test_replacement_of_a_lost_host_leaves_its_gap` and `NoChangeOfTheSourcesHidesAnEventOrLeavesAFalseGap`.
