# A stamp writer that does not block

## Problem

The writer called `write` on the capture thread, which stalled for milliseconds, and only when its buffer
was full, so a killed process at 100 events a second lost 40 s.

## Choice

A single-producer ring, and one thread for each writer that drains it every 20 ms. With `write` stalled
for 1 s at 2 million events a second, p99.99 is 340 ns and nothing is lost. These alternatives were
rejected without being built:

| Option | Why not |
| --- | --- |
| Map the file | A page fault waits for the disk during writeback, and a full disk is `SIGBUS`. |
| Wake the thread | That is a system call in `append_stamp`. |
| One thread for all writers | One stalled disk would stall the others. |
| Fault the whole ring in at creation | 96 MiB for each small file. The thread instead stays 16 times as far in as the producer, which then took 135 faults in 1.2 x 10^8 events. |
| Refuse events in existing binaries | A bulk writer outruns any disk, and used to be slowed instead. |

`fork` drains every ring first, so a program that becomes a daemon after it opens its file keeps working.

## A full buffer

Rebuilt C++ and Python programs at first got `ENOBUFS` by default. The released header says that checking
`close_file` is enough, so a bulk converter lost events and learned of it only at the end, or never if the
destructor closed the file. The default now waits. At the full rate that needs a backlog of 2 s.

## Which stamps are certainly ordered

The first rule trusted every file of a host and boot unless the program set an option. It was wrong for
converted packet timestamps, unordered counter reads, a second daemon and every released binary.

| Option | Verdict |
| --- | --- |
| A flag in `Stamp` | Its 24 bytes are released ABI, also in arrays. |
| A distinct return type of `now()` | C has none, and the type survives a change of the value. |
| Check the stamp against the page | It also accepts converted unordered counter reads. |
| An option that claims the order | Safe by default, but ordinary programs lose the order, and a false claim goes unnoticed. |
| A read stores its time in thread-local storage, and the writer compares | Free, but accepts a read whose interval the caller widened. |
| The same with the whole stamp and the page's identity | Chosen. In one alternating loop on Zen 5, a read took 1.259 ordered counter reads without the stores, 1.275 with them last, and 1.259 with them before the validation. On the loaded machine, `benchmarks/stamps` gave 1.32 (1.29 to 1.33) against 1.30 (1.29 to 1.32). |

The result is one header field for each file, so one other stamp withdraws the order of the whole file.

## After a fork

The parent's idle thread finished the shared file at its maximum age, and the child then lost every event.
Comparing the shared file offset could not tell that from a second writer, and saw nothing between two files.

| Option | Verdict |
| --- | --- |
| No rotation by age until the next append | A program that only starts a child would keep its file open while it is idle. |
| Finish the file at each fork | One small file for each child. |
| A generation number in shared memory | Chosen. A process that finds only the end of the file continues in the next one. It also replaces an `lseek` for each write. |

## File numbers and identifiers

A restarted writer reused the names of archived files. It now continues after the highest number in the directory.
That fails once every file is archived, so the directory also holds the next number as an extended attribute. A state
file would be matched by users' globs, and numbers from the clock would change the documented names.

To refuse a copy, the merge needs an identifier: two writers can have equal contents, such as one unsynchronized
event each. A longer header would have raised the documented smallest `max_file_size` and made the files unreadable
to an older merge during an upgrade. The end record had 8 unused bytes, so the format stays at version 2.
The cost is that unfinished and compressed files are identified only by name.
