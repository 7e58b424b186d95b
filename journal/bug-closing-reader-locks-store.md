# A closing reader locks a SQLite store while it checks the whole file (fixed)

- **Found by** the model tester of that design.
- **Shows as** "database is locked" for other readers of a cold store of 1.3 GB, before any release had this bug.
- **Cause.** The check of [store-checks](store-checks.md) ran under the exclusive lock.
- **Fix.** The reader releases that lock for the check.
- **Test.** `test_closing_reader_holds_no_exclusive_lock_during_its_check`.
