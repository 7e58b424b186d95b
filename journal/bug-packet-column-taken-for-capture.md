# An application's column `packet` was taken for a capture

**Found by:** the model tester who checked the fixes of the audit.

**Symptom:** After `restamp` of `packet,system_time_ns`, `merge` marked 100 of 100 rows uncertain, and a second `restamp` refused
them.

**Cause:** Both [recognize a capture's rows by the header](bug-merge-trusts-restamped-packets.md), and the two headers were equal.

**Fix:** For such an input, `restamp` appends the column `restamped_from`. Renaming `packet` would break the programs that read
it. `restamp` refuses a row with a `packet` and an empty `restamped_from`, which a merge with a capture's rows produces.

**Cost:** That output has one more column. Such output of earlier releases still counts as a capture's.
`merge` has since stopped [trusting the order of any CSV](bug-merge-trusts-converted-stamps.md), so only `restamp` uses the column.

**Tests:** `test_packet_column_of_an_application_is_no_capture` and
`test_rows_of_a_capture_are_refused_among_those_of_an_application` in `test_restamp.py`.
