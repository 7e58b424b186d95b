# A slice of over 4 MiB never crosses a link of under 1 MB/s (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** a reader that starts the same download again every 4 s. Peers copy slices in the same way.
- **Cause.** `MergerSet` gives each range of 4 MiB a fixed 4 s, even while bytes arrive.
- **Fix.** None has been tried.
- **Test.** The expected failure `test_reader_downloads_a_large_slice_over_a_slow_link` in `tests/system/test_open_stream_bugs.py`.
