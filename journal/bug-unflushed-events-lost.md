# A killed writer loses its last 20 ms of events

This is the writer's part of L-4, from reading the documents. It is a limit, and breaks no promise: `append_stamp` only accepts an
event. `flush_file` confirms it against a crash of the process, and `close_file` against a power loss, and no confirmed event is lost.
`docs/library.md` says so.

Confirming each append needs a system call, which cannot keep up with 2 million events a second, or a mapped file, whose page faults
wait for the disk and raise `SIGBUS` when it is full (see `stamp-writer.md`).

`test_killed_writer_keeps_events_that_it_never_flushed` checks the timed flush. Two faults lost more than the limit, and are fixed:
`bug-container-starves-writer-thread.md` and `bug-multiprocessing-exit-loses-buffer.md`.
