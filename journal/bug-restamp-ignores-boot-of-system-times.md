# `restamp` ignored the `boot_id` column for system times

**Found by:** the model tester of the clients.

**Symptom:** With another host's history, 100 of 100 intervals missed true time by 20 ms, with exit code 0. For counter values, a
row with an empty or truncated ID counted as the selected boot's.

**Cause:** The column was read only beside `counter`, and each field that was not a kernel ID counted as an application's own
numbering.

**Fix:** A system time is `unknown` unless the boot whose samples convert it is that of its row. Selecting the first boot, as for
counter values, would break files that span a reboot. In a column that has any kernel ID, a row without one is `unknown`.

**Cost:** System times from a container with its own boot ID need `--boot-id`, and an ID in only some rows no longer applies to
the others. Each row takes 8 more bytes of temporary storage.

**Test:** `test_converts_a_system_time_only_in_its_boot` and `test_converts_no_row_of_another_boot` in `test_restamp_csv_rows.py`.
