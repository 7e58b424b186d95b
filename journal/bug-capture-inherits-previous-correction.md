# A capture inherits the previous boot's correction

**Status:** Fixed by [the checked merge](checked-merge.md), and tested in `test_merge_estimates.py`.

- **Found by** the model tester of the merge's fixes, in one run.
- **Shows as** uncertain packets that are merged 5 s late. The system clock was 5 s behind before a reboot, and the capture starts 36 s before a short run of the daemon.
- **Cause,** by reading: the forward search skips the short period that converts, and since 742af240 the earlier correction applies instead.
