# A flock on the output directory limited a writer to one file a second

**Found by:** the model tester of the writer and merge fixes.

**Symptom:** Under `flock DIRECTORY PROGRAM`, a killed rotating writer lost 3,200 ms of events, not 20 ms.

**Cause:** The fix for reused numbers took `flock` on the user's directory, and waited 1 s for it at each rotation.

**Fix:** The lock is an open file description lock on one byte of the directory, chosen by the writer's name. It
conflicts neither with `flock` nor with writers of other names. After a timeout, a writer does not wait again until it
has had the lock.

**Rejected:** No lock. A writer that pauses between reading and recording the number would reuse an archived one.

**Cost:** One more system call for each file.

**Test:** `test_rotation_does_not_wait_for_a_flock_on_the_directory` in `test_stamp_writer_interference.py`.
