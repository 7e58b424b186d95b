# `merge` reported a changed host name as a restart

**Found by:** the model tester of the writer's and the merge's fixes.

**Symptom:** It warned of lost events for a complete series.

**Cause:** The check for restarts compared keys that contain the host name.

**Fix:** It compares only the boot and writer identifiers.

**Test:** `test_changed_host_name_is_no_restart`.
