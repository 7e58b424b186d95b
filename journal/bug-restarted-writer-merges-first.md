# A restarted writer's unsynchronized events were merged before its whole series

**Found by:** the model tester of the clients.

**Symptom:** Events from between a reboot and the first answer preceded all earlier files, and every slice with `--from` omitted them.

**Cause:** An unsynchronized record is sorted by its writer's previous time, and a new writer has none.

**Fix:** The merge sorts such records by the last time of the series' preceding files, or by the new writer's first time if that is
earlier. This also applies to existing files of version 2.

**Cost:** If such a file or its predecessor is compressed, it is read once more. A named pipe is stored for that.

**Test:** `test_unsynchronized_events_follow_the_previous_writer` in `test_merge_restarts.py`.
