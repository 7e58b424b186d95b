# The transmit timestamp of a queued copy was paired with the reply to a faster one

The model tester of the network mirrored the host's requests to a second link while the first had a queue. Only the
original had a transmit timestamp, and the copy was answered first. Most intervals excluded true time, by up to 177 us.

## First fix

A second reply with another receive timestamp shows that the server saw the request twice. The association then ignores
transmit timestamps for 1,024 requests, and the host withdrew its bound when that affected more servers than may lie.
The model tester of that fix found two faults, and one case was known to be open:

- One copied path beside the tolerated liars gave wrong answers, because the first false limit stayed.
- Any network that duplicates packets withdrew the bound, which ends a `route_floors = true` host's answers in a detour.
- A copy whose original is lost after its timestamp is never noticed.

## Fix

The software timestamp is now `SOF_TIMESTAMPING_TX_SCHED` of the first device, in place of the driver's. It precedes the copies of
bonds, `tc` actions and queues, so they need not be noticed. `curlew-server` had the same fault in interleaved mode, and uses it too. For
other servers, the client does not complete an exchange whose reply arrived twice.

NIC timestamps, and copies by netfilter, still need the detection. Each detection now widens the bound to the one before that request
(`BoundRollback`), and drops that server's limits. In a detour, that bound is nearly the same. Widening only the late end by the timestamp's error
would be wrong: beside liars, a false limit can exclude the part of the bound that holds true time, and move both ends. A NIC timestamp also removes
[no more than the usual latency](bug-undone-nic-step.md), which covers a queue that has just formed.

On the real daemon, with one mirrored path and two liars at -550 us, 173,338 of 1.4 million intervals excluded true time before, and none
after. With every request mirrored in a 3 ms detour, `route_floors = true` answered nothing before, and every read after.

## Cost

The host's own egress queue and the server's now count as network delay. On loopback of a busy machine, the median of nine lowest round trips rose from 4.6 us to 5.7 us.
With two liars, 600 us round trips and a standing queue in the host's own device, 65% to 95% of the reads were answered, in place of all. The loss without liars was [at a cold start](bug-cold-start-bound-expires.md).
A server that replies twice can widen the
bound to that of about 5 s earlier, once in 1,024 requests.

The model tester of this fix found two more costs, which are removed. A duplicate that was older than the stored bounds discarded the bound, so
one liar could end the answers in a detour; one that is over 5 s late now counts as lost (`LateDuplicateDoesNotDiscardTheBound`). The rollback also
started the check that follows a changed setting, which widened the bound to a queue (`OneDuplicateDoesNotWidenTheBoundToAQueue`).

The model tester of the core then found that the whole shift of the proved end was added to the carried one. A copy that took the direct route in a 3 ms detour thus ended
the answers until the detour did. A carried end now moves no further than the proofs since that request have narrowed it (`DirectCopyTest`, `CarriedRetractionTest`).

## Copies that are never noticed

With NIC timestamps, a copy is unknown until its duplicate arrives, and forever if every original is lost after its timestamp. The
host then sees the same packets and timestamps as on a single link with a shorter delay. The daemon therefore takes NIC transmit timestamps only where
the operator declares `single_link = true`. Without it, the host's send latency stays in the bound: 100 us in the mock, typically 5 to 20 us.
A false declaration is a limit. netfilter's `dup` was one too, until [every later timestamp needed a declaration](transmit-timestamp-invariant.md).

Tests: `test_packet_copies.py`, `DuplicatedRequestTest`, `RequestCopyTest`, `CopyBesideLiarsTest`,
`InterleavedModeTest.DuplicatedReplyIsNotCompletedWithTheServersTimestamp` and `InterleavedTableTest.FirstKernelTimestampOfAReplyCounts`.
`test_transmit_timestamps_need_a_declared_single_link` tests the default, and `UnnoticedCopiesMissByAtMostTheirQueueUntilTheyEnd` the limit.
