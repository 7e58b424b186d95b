# A reader's memory grows with each slice (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** about 30 KB for each slice: 500 MiB after 2 hours of 30 hosts.
- **Cause.** Heap fragmentation: small, lasting allocations for each slice lie between the large buffers of its reader. `MALLOC_MMAP_THRESHOLD_=16384` avoids it.
- **Fix.** None has been tried.
- **Test.** None: it needs thousands of slices, and depends on the heap's layout.
