# A merger exceeds a small `--max-memory-mib` by hundreds of MiB (fixed)

- **Found by** a model tester, in a backlog with a host that returns.
- **Shows as** a peak of 357 to 415 MiB with a limit of 256, and of 283 to 423 MiB with a limit of 20.
- **Cause.** Each of about 20 job threads has its own arena in `malloc`, and each arena could keep 64 MiB of free memory, whatever the limit.
- **Fix.** An arena keeps a 64th of the limit, up to 64 MiB, and larger blocks are mapped. The peaks are now 247 and 77 MiB. The default limit has the same thresholds as before.
- **What remains.** The program, its smallest merge and the buffers of copies take 40 to 60 MiB beyond the limit.
- **Test.** `test_idle_jobs_keep_no_memory_beyond_the_limit`.
