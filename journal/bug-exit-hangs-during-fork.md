# `exit` hung while another thread was inside `fork`

**Found by:** the model tester of the fixes to stamp files.

**Symptom:** 12 of 25 exits never ended. The fix of [the lost events of an exit handler](bug-exit-handler-events-lost.md)
introduced this.

**Cause:** glibc unregisters a library's `pthread_atfork` handlers before its last ELF destructor. A `fork` that had run
the prepare handler then kept the locks that the destructor needs.

**Fix:** The library calls `__register_atfork` without a DSO handle, so the handlers stay. It is linked with
`-z nodelete`, so their code stays too.

**Rejected:** An earlier destructor. Any later use of a writer could still hang.

**Cost:** None.

**Test:** `test_exit_ends_while_another_thread_is_inside_fork` in `test_stamp_writer_lifetime.py`.

**Not Curlew's:** A child that is forked during `exit` can hang if it calls `exit` too. In 1,000 runs each, 120 children of a C program
without libcurlew hung, 89 of one with a writer, and none of those that called `_exit`.
