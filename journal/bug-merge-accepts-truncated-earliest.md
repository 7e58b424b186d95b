# The merge accepted a CSV row that was truncated inside `earliest_ns`

**Found by:** the model tester of the clients.

**Symptom:** With `earliest_ns` as the last column, a merge of 2 x 400,000 rows wrote nothing and asked for a `--max-bound` of 57
years. With 2 x 1,000 rows, it output the truncated value and marked every event uncertain.

**Cause:** Only the interval check rejected a truncated number, and a prefix of `earliest_ns` passes it. Similarly, a row that
ended before the digit of `uncertain` counted as certain.

**Fix:** An unterminated `earliest_ns` is a defect if it would still be valid with one more digit. The rule of `restamp`, a
comparison with the previous row, would miss a first row and a row after an unsynchronized one. An unterminated, empty `uncertain`
field counts as 1.

**Cost:** A complete last row without a line break is refused if it ends in a positive `earliest_ns` of at most a tenth of
`time_ns`. Truncated values near or before the epoch can still pass, with the warning.

**Test:** `tests/system/test_merge_truncated_csv.py`.
