# A briefly full disk empties postgresql.conf and stops commits (fixed)

- **Found by** the model tester of the operator's tools.
- **Shows as** no acknowledgement ever again after the primary's disk was full for 3 s during a change of standby.
  After a reload of the empty file, new connections failed. By reading, it also clears `synchronous_standby_names`, so that existing connections commit without a standby.
- **Cause.** Patroni caches a setting, and then truncates and writes the file. After a failure each later value equals the cache, so nothing is written.
- **Fix.** Patroni's configuration files are replaced atomically, and each cycle repeats a failed write of `postgresql.conf` and its reload.
- **Test.** `test_change_of_standby_survives_a_failed_write_of_the_configuration` in `tests/system/test_postgres_standbys.py`.
