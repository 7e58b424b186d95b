# A writer's restart hid the loss of its predecessor's last file

**Found by:** the model tester of the clients.

**Symptom:** After a full disk at a rotation, or a power loss, the merge warned. After a restart it gave 200 of 300 events and no warning.

**Cause:** The new writer reused the lost number, and the merge tested the continuation mark only on the last file of a series.

**Fix:** The merge tests the mark on each writer's last file. A restarted writer takes its predecessor's identifier plus 1, so the
merge can tell them apart and still join them.

**Cost:** The warning also appears without a loss if the old writer was killed between two files, or its last file was moved before it
was closed. Halves of a series in two directories stay separate sources if a writer between them has no file among the inputs.

**Test:** `test_restart_does_not_hide_a_lost_file` in `test_merge_restarts.py`.
