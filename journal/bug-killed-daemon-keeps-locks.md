# A daemon that was killed on a stalled disk kept both directory locks

- **Found by** the model tester of restarts.
- **Showed as** over 70 failed starts, until readers were unsynchronized.
- **Cause.** A thread that waits in the kernel keeps the descriptor table of the process, and with it the locks.
- **Fix.** Each lock belongs to an idle thread with its own descriptor table, which a kill always ends.
- **Cost.** Two more threads. Before Linux 5.9 the table stays shared. The blocked system call of the killed daemon can still finish later.
- **Test.** `tests/system/test_directory_faults.py`: `test_thread_that_outlives_a_kill_does_not_block_the_next_daemon`.
