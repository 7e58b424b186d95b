# A writer whose thread could not start left its file behind

**Found by:** the model tester of the clients, by reading.

**Symptom:** The creation gave `EAGAIN`, and a retry would give `EEXIST`.

**Cause:** The file was created regardless of the result of `pthread_create`.

**Fix:** That error is returned first.

**Test:** `test_writer_without_a_thread_leaves_no_file`.
