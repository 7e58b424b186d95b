# Time went backward between readers of two pages of one path

**Status:** fixed by a wait, and since release 0.7.0 by [the reader's check of the page's location](page-location.md).

- **Found by** the independent check, and reproduced by the model tester of clients.
- **Showed as** answers up to 176 us backward with honest servers: when both directories were deleted under a paused daemon and a second one started, and when a directory that a container had mounted was renamed between two daemons.
- **Cause.** Both locks were lost with the directories. A reader notices only that its own path has lost the page.
- **Fix.** The path itself is locked, by a POSIX lock on the root of its mount. The lock file records its path, and a daemon refuses to start while a renamed directory beside its own still answers.
- **Cost.** After such a rename there is no new daemon until the old page is deleted or its holdover ends, which takes up to 141 s.
- **Second fix.** On tmpfs, as in `/run` and `/dev/shm`, the search covers the nearest 10,000 directories of the mount. That finds a move to another parent, and a renamed parent. Each start pays for the search. `test_page_moved_within_a_tmpfs_must_stop_before_a_new_one_starts` shows it.
- **Test.** `tests/system/test_directory_faults.py`: `test_paused_daemon_keeps_the_paths_of_its_deleted_directories` and `test_page_in_a_renamed_directory_must_stop_before_a_new_one_starts`.

- **Third fix.** A copy of the state directory has a link count of 1, which counted as proof of a deletion. The linked file now has its own inode number, so a copy proves nothing, and the daemon waits.
- **Limit.** Without that link, as with an empty state directory or that of release 0.5.0, the daemon finds what it would at a first start or after a change of `runtime_dir`.
  A wait would cost each of those 3 minutes. Only a container's reader could tell, from the root of its mount in `/proc/self/mountinfo`. That was not built: it would parse the mount table
  every 5 ms of holdover, and a running reader of 0.5.0 would not have it. `EmptyStateDirectoryHidesAMoveUntilTheNextSave` tests the limit.

## Before the wait

A directory with a new parent is not found on a disk, beyond that limit, or where the daemon cannot read it.
Nor is one that a daemon of 0.4.0 or earlier locked last.
To the new daemon, a directory that it cannot reach is the same as a deleted one, so only the wait below could fix every case.
`test_page_moved_to_another_parent_stops_before_a_new_one_starts` is the expected failure. The lock on the path also does not
reach a daemon in another PID namespace, or one that has another directory mounted on its runtime path.

| Option | Why not |
| --- | --- |
| An abstract socket as the lock | Any user could take the name and keep the daemon from starting, and it is private to a network namespace. |
| Readers compare the directory's `ctime` and `mtime` | `chmod` and relabelling look like a rename and would end holdover. A renamed parent changes neither. |
| Search a whole disk for the old directory | No limit on the time that it takes. |
| Wait whenever the calibration is of this boot and the page is missing | Every restart of a container would lose 141 s. |
| `openat2` with `RESOLVE_NO_XDEV` for the search | The first version used it. `RestrictSUIDSGID` in the unit refuses the call. |
