# A merger from a backup gave readers a quorum

**Status:** Fixed for a copy of the directory. A snapshot of the block device keeps the checkpoint's inode, and looks like a restart.

**Found by:** a model tester of the stream's fixes, with the power-loss check.

**Symptom:** One of two mergers started from an old directory while the other was down, and the hosts had deleted their merged files. `follow` blamed the host, and `--accept-gaps` exited with 0 and none of 1,000 stored events.

**Cause:** Only a start without settings counted as a refill.

**Fix:** So does a start whose checkpoint is a copy, or is absent, as after `cp -a DIR/*`. The merger counts for a quorum again once it has compared all slices with its peers'.

**Test:** `test_merger_from_a_backup_gives_no_quorum`, whose case with the original inode is an expected failure. The two worlds: a merger restarts after a downtime in which its peer was also down, or it was rolled back over slices that both had stored. Its disk and the peer's silence are the same.
