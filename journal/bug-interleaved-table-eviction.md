# curlew-server lost interleaved state far below its documented capacity

The model tester of the network polled at two rates with 4,000 clients, and 1,126 of the 2,000 slow ones lost their
state. Each bucket replaced its four entries in turn, even if another had been taken already.

A taken entry is now removed. That alone would lose a fifth of the state at the documented 262,144 clients, since
buckets fill unevenly. So buckets have 16 entries, and the table has four times as many as clients: 19 MiB in place of 7.

Trying several small buckets, by adding 0.47 ns at a time to the receive timestamp, needed less memory. It was rejected
because it changes measurements, which `StaysCausalUnderLossDuplicationAndReordering` noticed.

Test: `InterleavedTableTest.QuarterFullTableKeepsSlowClientsBesideFastOnes`.
