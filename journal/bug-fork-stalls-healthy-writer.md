# A `fork` that waited for one stalled disk stopped the writers on other disks

**Found by:** the model tester of the clients.

**Symptom:** After SIGKILL, the file on the healthy disk lacked 3.7 s of events.

**Cause:** The fork handler held each writer's mutex while it waited for the next writer.

**Fix:** It first flushes each writer alone. It then locks them all, and writes nothing more. If a writer stays busy for
20 ms, it releases the others and restarts with that one first. A writer that has itself timed out in this `fork` can
still wait for another that stalls again.

**Rejected:** Restarting without a limit, as `std::lock` does. Two writers on a saturated disk could delay `fork` for
ever.

**Cost:** `fork` can wait for a slow disk more than once. Events that other threads append during `fork` stay in the
parent's buffer.

**Test:** `test_fork_that_waits_for_a_stalled_disk_does_not_stop_other_writers` in `test_stamp_writer_lifetime.py`.
