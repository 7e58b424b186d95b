# When a transmit timestamp may narrow a bound

## Problem

A limit of the bound rests on "the packet left after its transmit time". The kernel timestamps a packet on its way out, and a copy can leave
before that. 0.6.0 moved the timestamp before the copies of devices, and [looked for duplicates](bug-duplicated-request-timestamp.md). Two cases remained
with default settings: [netfilter's copies](bug-netfilter-copy-precedes-timestamp.md), and [another server's interleaved timestamps](bug-late-duplicate-keeps-interleaved-timestamp.md).

## Invariant

**A transmit time narrows a bound only if it was read before the packet left its socket, or if the operator has declared that the sender makes no copies.**

The declarations are `single_link` for the host, and `interleaved = true` for a server, which was the default. `curlew-server` cannot rely on its
clients' settings, so it needs `--single-link` too. A receive timestamp needs no rule, because it belongs to the copy that arrived.

## Two worlds

In the first, a packet is timestamped at 0, takes 100 us, and the receiver's clock shows 100 us. In the second, that clock is 400 us ahead. A copy left at -400 us
and took 100 us, and the original was lost after its timestamp at 0. Both ends see the same packet and timestamps, which prove that the clock is at most
100 us ahead. That is false in the second world. No detection is thus sound, and a false declaration remains a limit.

## Options

| Option | Result |
| --- | --- |
| Detect duplicates, and roll back | Unsound by the two worlds, and wrong until the duplicate arrives. Kept as a second defence under the declarations. |
| Use the kernel's timestamp if no copying module is loaded | Not built. Built-in code, BPF and `NFQUEUE` copy too, and a client cannot inspect its server. |
| The counter before `sendmsg` | Sound. It precedes `TX_SCHED` by 4.6 us at least, and 11.0 us in the median. |
| The same, after a `MSG_PROBE` send that warms the caches | 2.3 us and 5.2 us |
| The counter between a send with `MSG_MORE` and the empty send that releases the datagram (chosen) | 1.4 us and 3.0 us. The route and the buffer are ready, and no hook has seen the packet. |

These are 100 alternating sends of each kind, 30 ms apart, on loopback of a busy 32-core VM. The server does not cork, because that doubles its system calls.

## Cost

`benchmarks/kernel_network/run.sh --hosts 3 --warmup 60 --duration 90 idle upload`, seeds 1 to 3. 45846d31 and the fix ran at the same time on a loaded machine.
Coverage and the share within 50 us were 100% throughout.

| Case, figure | 45846d31 | Fix |
| --- | --- | --- |
| `idle`, median bound (us) | 6.7, 6.9, 8.0 | 6.6, 6.9, 7.9 |
| `idle`, median error (us) | 0.5, 0.3, 0.5 | 0.6, 0.6, 0.6 |
| `upload`, median bound (us) | 171, 164, 170 | 170, 167, 116 |
| `upload`, median error (us) | 1.2, 1.9, 1.5 | 2.5, 4.1, 3.2 |
| `upload`, bounds within 50 us (%) | 26.1, 27.4, 26.2 | 25.4, 26.5, 33.6 |

A basic exchange counts one poll earlier, which offsets its wider limits. The simulator shows that gain alone, because its servers have no send latency: with
`interleaved = false` on every server, `storm-realistic --declare 0.94 --hosts 24 --seed 4177` has 57.3% of its bounds within 50 us, against 56.2%. `storm` has 81.3% in both modes.
A slower server costs more: its whole send latency widens one side, 6.5 us in the median of [an earlier measurement](packet-timestamps.md). NTS servers were not measured.

## What remains

- The bench's hosts still set `interleaved = true`, so that scores stay comparable with earlier ones.
- The bound without declarations removes the gain of `single_link`, but not that of `interleaved = true`.
