# Review against the standards

A model that had not written the code read the protocol, server, platform, host, daemon, history and
result store code against the primary texts. Deliberate departures are in
[protocol.md](../docs/reference/protocol.md#departures-from-the-standards).

## Texts

| Text | What was opened |
| --- | --- |
| RFC 5905 | Sections 7.3 to 11.1, in a third party's copy. Statements about 7.2 and 11.2 are from memory and the design's notes. |
| RFC 9769 | Only its abstract. The client/server section was read in draft-ietf-ntp-interleaved-modes-03; the RFC derives from 08. |
| RFC 8573 | Only its abstract, and a quotation of the key size rule. The tests against chronyd are the better evidence. |
| Linux | `timestamping.rst` of 6.1, and `fsync(2)` of man-pages 6.03 |
| SQLite 3.40.1 | `PRAGMA synchronous` |
| PostgreSQL 15 | `synchronous_commit`, and planning for high availability |
| Patroni 3.0.2 | Replication modes, and the election code in `ha.py` |

## Faults

"Reproduced" means that the regression test was run, and failed, before the fix. The others were
found by reading, and their tests were written with the fix.

| Fault | Effect | Evidence |
| --- | --- | --- |
| The bound crossed a month end with an undecided leap vote | Answers 1 s wrong, inside the fault model | Reproduced |
| Patroni promoted a standby that restarted with an old disk | Every acknowledged batch of a run lost, with one bad disk | Reproduced |
| The parents of a new state directory were not synced | A power loss could remove a calibration reported as saved | Read |
| Each history retry appended its whole backlog | With a failing fsync, rotation replaced the history with copies | Read |
| Saves went ahead after the load timeout | Both generations of an unread calibration overwritten | Read |
| Address overlap was not transitive, and IPv4 and IPv6 literals were unrelated | Two votes for one server | Read |
| PostgreSQL with `fsync=off`; SQLite outside WAL mode with `FULL` | Commits acknowledged before they are durable | Read |
| A transmit timestamp could equal a stored receive timestamp | An interleaved reply to a basic client, which drops it | Read |
| Broadcast requests were processed, once for each socket | Only the kernel's refusal of the source address prevented amplification | Read |
| The reference ID was text above stratum 1 | A false loop for a client at that IPv4 address | Read |

`status_fuzzer` ran 4.9 million inputs in 61 s with no failure. It had no seed, and now has one.

## The undecided leap second

Two servers are silent, two announce a leap second and two ignore it. No quorum announces it, so the
host kept its scale, and after midnight its own bound outvoted the honest pair. The same packets
arise when two liars invent a leap second, so no rule can choose correctly.

| Option | Result |
| --- | --- |
| Adopt a minority's flag | Two liars move the time by 1 s. |
| Stop answering for minutes before midnight | Lost service, and a dead daemon's page can still outlast it. |
| **Cross a month end only with a quorum for or against** | An undecided month end costs about 3 s and the learned floors. An ordinary one misses no probe, even with two restarts. |

The first undecided month end goes in the calibration's existing leap time field, and ends each page
segment. Only a bound narrower than 1 s sets it, because liars can put the estimate of a wide bound
in any month and so cause a reset at every acquisition.

## Two addresses of one server

| Option | Result |
| --- | --- |
| Merge servers with equal reference timestamps | Rejected. A liar can copy an honest server's fields to take its vote, or vary its own, and distinct servers may report the same whole second. |
| Merge all addresses of the reverse name | Rejected. A round-robin name would merge distinct machines. |
| **Merge a forward-confirmed IPv4 and IPv6 pair, and overlaps transitively** | Uses no data from the server. An IPv4-only configuration makes no extra lookup. |

Addresses that no name relates still have a vote each.

## Patroni and old disks

Patroni lets the last primary and its synchronous standby stand for election. It compares neither
with an absent node, and ignores a former primary that is ahead. Its only check is
`maximum_lag_on_failover`, 1 MiB.

| Option | Result |
| --- | --- |
| A maximum lag of 0 | The recorded position is up to 2 s old, and may include unreplicated records: unsafe, and it blocks valid failovers. |
| Start when another node holds the leader key | That node may be dead, with 20 s of lease left. |
| **A candidate waits until it is replaced, or has compared logs through etcd** | Safe with one bad disk. If one candidate is destroyed while the other restarts, the store waits for a replacement node. |

## Kiss codes

RFC 5905 requires a client to stop after `DENY` or `RSTR`. The backoff stays. The fault model lets
each server lie at some time, so a permanent stop would let three single packets, days apart, leave a
host without a margin until it restarts. At one request in 1,024 s, a denied fleet of 4,000 sends
four packets a second.
