# Evidence of lock on both sides of a PTP exchange

## Problem

Release 0.6.0 let an exchange vote after one locked Announce, and retracted it if the next was unlocked. Whatever lost that next Announce, or the memory of what to retract, left a wrong exchange in the bound:
a pause, a late copy, a reload, a restart or a timeout.

**Invariant: an exchange counts only once it lies between two locked Announce messages of one clock, which arrived at most the receipt timeout apart.**

`UnicastClient` keeps complete exchanges until such an Announce arrives. That deleted the retraction for a loss of lock, a new UTC offset and a larger error.

## Cost against 45846d31

The wait ages each exchange. One server on a path of 10 us in virtual time, three seeds; the bound is in microseconds.

| Variant | First answer | Mean bound | Largest | Mean with polls of 125 ms |
| --- | --- | --- | --- | --- |
| 0.6.0 | 1.3 to 1.8 s | 12.3 | 13.6 | 11.4 |
| Four Announce messages a second | 0.5 to 0.8 s | 13.3 | 16.3 | 11.9 |
| **The same, and a page update when exchanges have just missed one** | 0.5 to 0.8 s | 12.6 | 14.1 | 11.8 |

With one Announce a second, the bound passed 15 us in three existing tests. The faster rate costs a server 20 messages a second for each host instead of 17. With `sync_interval = "1s"`, the rate and the bound are unchanged.
A server that regains its lock counts up to 3.5 s later.

## Two series of Sync messages

After a restart, a server may send one series to each process, with equal IDs. If one series loses a Follow_Up and the other its Sync, the remaining two form a wrong pair.
Two Follow_Up messages with one ID and different timestamps now show the second series. For the receipt timeout after that, a timestamp is dated by its own Follow_Up, which is right for any pair.

A wrong pair remains possible only if every colliding ID of those 3.5 s has lost a Follow_Up. The host then has the packets of a single series.
Dating every timestamp so for the 120 s in which an old grant can last would be exact. It was rejected by reasoning: it adds the Follow_Up's delay to the bound after every start and reload.

## Limit

An Announce has no timestamp of its own. One that the network delays for longer than an interval, without a later one overtaking it, can confirm an exchange that followed its departure.
