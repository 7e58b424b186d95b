# A rotated trace could not be replayed

The daemon kept writing to a renamed trace, and wrote no header after a truncation. Either method of logrotate thus left no
file that `replay` could read, although the trace grows by about 60 MB a day.

Each write now checks that the descriptor still has the configured name, and afterwards that the file has the expected size. The second
check follows the write, because a truncation could fall between an earlier check and the write. No signal is needed. The cost is three system calls a second.

Test: `test_trace_is_replayable_after_a_rotation`.
