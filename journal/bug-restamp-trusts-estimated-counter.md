# `restamp` took its own estimated counters as exact

**Found by:** the model tester of the clients.

**Symptom:** A second `restamp` of the output for system times gave 100 of 100 rows a 40 us bound that missed true time by
up to 24 ms, with exit code 0.

**Cause:** For a system time, the output's `counter` is the midpoint of a range, and an input's `counter` takes precedence
over `system_time_ns`. A capture's rows also lack the timestamp resolution and the interfaces.

**Fix:** `restamp` refuses its own header with both columns, and its header for a capture. Preferring `system_time_ns` would be
wrong for an application that recorded both, and an empty `counter` would not protect existing files.

**Cost:** Such a file needs one of the columns removed. A `counter` column that was cut out of the output is not recognized.

**Tests:** `test_estimated_counters_of_an_earlier_output_are_refused` and `test_earlier_output_for_a_capture_is_refused` in
`test_restamp.py`.
