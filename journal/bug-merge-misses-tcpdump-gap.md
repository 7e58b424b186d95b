# `merge` misses a lost file of some `tcpdump -C` series (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** no warning for a missing middle file, in a series such as `eth0`, `eth01`, `eth03`, or `feed00`, `feed01`, `feed03`.
- **Cause.** `parse_capture_name` takes all trailing digits for the number. Without a capture extension, it also requires an unnumbered first file, plain or `.gz`.
- **Fix.** None has been tried.
- **Test.** The expected failure `test_missing_file_of_a_tcpdump_series_is_reported` in `tests/system/test_open_capture_bugs.py`.
