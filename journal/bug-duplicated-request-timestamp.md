# The transmit timestamp of a queued copy was paired with the reply to a faster one

The model tester of the network mirrored the host's requests to a second link while the first had a queue. Only the
original has a transmit timestamp, and the copy was answered first. Most intervals excluded true time, by up to 177 us.

A second reply with another receive timestamp shows that the server saw the request twice; a duplicated reply has the
same one. The association then ignores transmit timestamps, software and hardware, for 1,024 requests, and uses the
reading before the send. The first exchange has been voted by then, so the host withdraws its bound when more servers
than may lie are affected.

Never using transmit timestamps would close the case fully, and would add the host's send latency and queue to every
bound. Two cases remain. The page can be wrong for up to 1.5 s after the copying starts. And if every queued original is
lost after its timestamp, no duplicate arrives: the packets are then those of a single link with a shorter delay.

The cost is a wider bound, by the send latency, on paths that duplicate requests.

Tests: `DuplicatedRequestTest` and `RequestCopyTest.BoundFromLateTimestampsIsWithdrawn`.
