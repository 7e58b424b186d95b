# A machine with two IPv6 entries had two votes

The model tester of the daemon's fixes listed one machine by one IPv4 and two IPv6 addresses, all with one reverse name. With that machine and one other
200 ms ahead, and two honest ones down, the answers were `synchronized` and wrong.

The fix for [shared reverse names](bug-shared-reverse-name-removes-votes.md) excluded the IPv4 entry, which alone related the IPv6 entries.

Entries that claim only one machine in the other family, and the same one, now share a vote. The cost: servers with a shared reverse name, of which exactly
one is listed by IPv4 address, have one vote again.

Test: `MachineWithSeveralIpv6EntriesHasOneVote` in `tests/host/alias_invariants_test.cpp`.
