# A SQLite store cannot be read without write permission

Found by the model testers of the operator's tools. A backup on a read-only mount gave "unable to open database file". And a
reader that could write the directory but not the database left its own `-wal` and `-shm` files, after which the owner's runs failed.
In WAL mode, even a reader creates both files.

Such a reader now creates none. If both exist, SQLite uses them as usual. Without a log, the file is opened as
immutable. With a log alone, that would ignore commits, so the log's index is built in memory. Neither way takes a lock, so a query fails if
the file's modification time has changed; that retry is the cost.

`test_read_only_backup_is_delivered` and `test_reader_without_write_permission_leaves_no_file` in `test_outboxes.py` show it.
