# An output replaced recordings in formats that the guard did not list

**Found by:** the model tester of data.

**Symptom:** `merge -o monday.stamps.xz tuesday.stamps` replaced the xz, bzip2 or zip file with CSV, with exit code 0.
`report -o` could replace the write-ahead log of a result store.

**Cause:** The guard had a list of protected formats.

**Fix:** Each command replaces only an empty file or one that it recognizes as its own output, and checks again before
the rename. SQLite's companion files and block devices are refused. This covers `merge`, `restamp`, `report` and
`swarm`; the daemon's trace already moved an earlier file aside.

**Cost:** A script that lets the output replace some other file must delete that file first.

**Test:** `test_output_never_replaces_recorded_data` and `test_output_is_never_part_of_a_database` in `test_merge.py`.
