# A second boot ID makes a container's system times unknown

**Status:** Fixed for an empty or truncated ID, and tested in `test_restamp_csv_rows.py`. With two complete IDs, the container's cannot be told, which is a limit.

- **Found by** the model tester of the fixes of `restamp`, in one run.
- **Shows as** `unknown` for every system time of a container, despite `--boot-id`, if one row has another, an empty or a truncated `boot_id`.
- **Cause.** Commit f213a54a, which stays because it removes wrong intervals.
