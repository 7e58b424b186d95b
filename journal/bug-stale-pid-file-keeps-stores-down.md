# A stale PID file keeps a PostgreSQL store down (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** `lock file "postmaster.pid" already exists` after 5 of 13 restarts of a killed container.
- **Cause.** A sibling server of the same user had got the old process ID.
- **Fix.** Each server's processes hold a `flock` on its directory, and the script removes the lock files under it.
- **Test.** `test_server_starts_although_a_sibling_has_its_previous_process_id`.
