# The transmit timestamp of a queued copy was paired with the reply to a faster one

The model tester of the network mirrored the host's requests to a second link while the first had a queue. Only the
original has a transmit timestamp, and the copy was answered first. Most intervals excluded true time, by up to 177 us.

A second reply with another receive timestamp shows that the server saw the request twice; a duplicated reply has the
same one. The association then ignores transmit timestamps, software and hardware, for 1,024 requests, and uses the
reading before the send. The first exchange has been voted by then, so the host ends its answers and acquires a new bound when more servers
than may lie are affected.

One case stays open: the host cannot know of a copy until the duplicate arrives. That is the queue's delay when the
copying starts, and forever if every original is lost after its timestamp. The host then sees the same packets and
timestamps as on a single link with a shorter delay. Never using transmit timestamps would close it, and would add the
host's send latency and queue to every bound, and end the use of NIC timestamps.

The cost is a wider bound, by the send latency, on paths that duplicate requests.

Tests: `DuplicatedRequestTest` and `RequestCopyTest.BoundFromLateTimestampsIsWithdrawn`. Expected failure:
`RequestCopyTest.EveryTimestampedOriginalIsLost`.
