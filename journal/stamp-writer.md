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
| Refuse events in existing binaries too | A bulk writer outruns any disk, and used to be slowed instead. The released entry point still waits. |

`fork` drains every ring first, so a program that becomes a daemon after it opens its file keeps working.
