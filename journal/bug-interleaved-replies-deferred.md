# Interleaved replies were not measured while requests overlapped

The model tester of the network gave the servers a queue of 1.2 s, and 69% of the replies were never measured. A request
named the last answered exchange although a later one was outstanding, and the client had forgotten that exchange when
the reply came.

A request is now interleaved only if the request before it has been answered. Overlapping exchanges are basic, and so
include the server's send latency.

Test: `InterleavedModeTest.MeasuresEveryReplyWhileRequestsOverlap`.
