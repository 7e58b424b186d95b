# The memory of `merge` grows with the number of rotated files (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** about 37 KB for each file, even if only one is busy at a time: 900 MiB for 24,000 files.
- **Cause.** The first round decodes the first block of every input to find its horizon. Each block stays in memory until the merge reaches its file.
- **Fix.** None has been tried.
- **Test.** The expected failure `test_memory_of_merge_does_not_grow_with_consecutive_files` in `tests/system/test_open_memory_bugs.py`.
