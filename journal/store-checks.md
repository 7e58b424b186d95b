# The result store: checked logs and confirmed votes

## A file is written only after its check

**Problem.** SQLite applies any log that has the database's name, and ends a log at its first bad frame. A checkpoint makes either
[permanent](bug-stale-log-overwrites-restored-store.md), and [hides the loss](bug-damaged-log-frame-hides-batches.md).

**Invariant.** No connection writes or checkpoints until the file and its log have passed a check. A reader that closes last runs that check first.

| Option for recognizing a foreign log | Result |
| --- | --- |
| `PRAGMA integrity_check` alone | Not enough. The log of a new store has every page, so the view is intact, and the checkpoint truncates the restored file. |
| The store's identifier | It is read from the file, unless the log has that page, and an earlier copy has the same one. |
| The inode, in a further file | `cp` keeps the inode, and a documented move of both files would lose the record. |
| **The view must have every row that the file has by itself** | Chosen. Rows are never deleted, so this is the property that a checkpoint must keep, and it needs no format. |

The file by itself is inconsistent during a checkpoint, so it is evidence only if it passes its own integrity check.

A bad frame is damage if a commit frame follows it, and then a frame whose checksum continues that commit's. A torn write cannot give that,
because a transaction starts only after the previous one is durable. The commit field of a bad frame whose header lies in two sectors does not count.

Damage in the last transaction has the bytes of a torn write. Only the `-shm` index tells them apart, because SQLite raises its count after the sync. So a process reads
that index before its first connection would reset it. After a power loss the index can be older, and the two cases then give the same files.

A writer also compares the valid frames on the disk with the count in the shared index. That closes the case which
[the rewrite of the log](bug-sqlite-log-hole-after-failed-fsync.md) had left open.

**Cost.** While a log exists, each open reads it once and scans the index twice.

## A vote counts only while it is confirmed

**Problem.** [A commit counted for ever](bug-vote-of-emptied-store.md), although its store had lost it and a repair had found nothing to restore.

**Invariant.** A batch is acknowledged only if a majority had it at one instant. From then on, a repair finds it.
Each store of that majority therefore reads the batch back after all of them have committed it.

Confirming only votes that are older than some timeout was rejected: a store can be emptied and repaired within any timeout. Confirming before the deciding
commit was rejected too, because that commit can wait for a lock. A single store needs no confirmation.

**Cost.** With three healthy PostgreSQL stores, a commit takes 2.5 to 2.6 ms against 1.6 to 2.1 ms at 45846d31, and a burst gives 740 to 770 batches a second against 990 to 1,200.
That is `compare_stores.py --cases none:0`, in three alternating runs on an idle machine, and includes the [membership's](store-membership.md) further row.

A third store's commit used to make the first two confirm again, and each commit repeated two rows of the membership. Without both, and with the row of `curlew_starts`, the median was 1.9 and 3.0 ms,
against 2.8 and 3.4 before and 1.5 and 1.9 at 45846d31, in two alternating runs on an overloaded machine. That is too noisy for a figure. The confirmation's round trip remains.

The outbox is deleted only after a majority has listed every batch of the shard.
