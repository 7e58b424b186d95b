# A briefly read-only disk ends a store's supervisor (fixed)

- **Found by** a model tester of the operator's tools.
- **Shows as** a store that stays down after the disk's repair.
- **Cause.** `chown` failed under `set -e`.
- **Fix.** Each step is a condition of one attempt, as in [the fix of the script](bug-store-script-takes-working-directory.md).
- **Test.** `test_store_without_its_disk_stays_down_and_changes_no_other_file` fails the same step.
