# Source ports, awake hosts and NIC clocks in the bench

## Problem

The world model gave each path one multipath member and each packet an independent host latency. Route
selection, paired requests and NIC timestamps could therefore gain nothing in it. It also ran the host in
basic mode, while the daemon defaults to interleaved mode.

## What a second packet saves

On an idle Linux host, the lowest delay in 5 s exceeded the path's minimum by 13 us at one request a
second, 9.8 us at 8, 6.9 us at 64, and 0.4 us with bursts of four.

| Model | Outcome |
| --- | --- |
| A saving that grows with the logarithm of the gap | It fits all four figures. But the minimum of more independent samples falls faster than the first three (1, 0.55, 0.35 for the model's lognormal), so they show no saving at all. |
| Multiply the latency by 0.4 / 13 | A pair would be as good as NIC timestamps, although the measured excess leaves out the latency of an awake stack. |
| Subtract 12.6 us from each draw | Two in five draws of the 15 us model would be zero. |
| Lower the median by 12.6 us, to 2.4 us, and keep the shape (chosen) | It also suits the 100 us of a deep idle state, after which an awake core takes about 2 us. |

The limit of 1 ms on the gap is an assumption: the measurement only shows that 16 ms is too long. Only
packets of the same path and direction count, so a burst across servers gains nothing, which understates
its value. Interrupt coalescing is not a wake-up, and stays.

## Ports in a planned epoch

The server queues are resolved before a host has selected its ports. The plan therefore holds the delay
without the member and the host's latency, and these are added when the request is sent. Drawing them for a
guessed port and correcting them later would cost a second draw for each packet, and would only reorder
requests by up to 150 us within a queue.

## Ports in live runs

Eight real sockets for each of six servers would need 192,000 ports for 4,000 daemons. The tunnel header
carries an emulated port instead.

The relay delivers a reply 1 to 6 ms after its modelled arrival, so the second request of a pair never found
the host awake. `storm-realistic-short` (200 hosts, declared) then had 28.3% of its bounds within 50 us, against
34.9% in `simulate`. The tunnel now timestamps a reaction to a reply at that reply's arrival, which gave 34.8%
against 35.6%. Most of the rest is in the first 30 s, after the restart with which live daemons take over.

## What the additions found

| Addition | Finding |
| --- | --- |
| Interleaved mode | With learned floors, `tuned-site-reroute-step` answered 83 to 89% of probes on four seeds, against 94 to 97% in basic mode. The start-up burst lost one measurement. |
| Second networks | With learned floors, 9 of 600 swarm scenarios lost coverage. All nine had groups. |
| A live test with 12 paths | Its median bound was 52 us against the simulator's 34. The first guess, a slow start in interleaved mode, explained only the first seconds. The warmup had saved each path under the server's name, and the live daemon looked for it under its address. With equal addresses the medians are 36 and 34 us. |

## Cost

`storm` and `storm-realistic` with 40 hosts, one thread, on a loaded machine. Shares are of `perf` samples.

| Change | Before | After |
| --- | --- | --- |
| No locks in a simulated server's interleaved table (`storm`) | 3.7%; 5.31 and 5.33 s | 5.18 and 5.18 s |
| Correlated noise: Gaussian knots from a table, and slow octaves summed into one line | 12.6% | 9.3% |
| The index of a rehash or a load change is kept while it holds | 6.1% | 3.2% |
| An unplanned request searches only the requests that waited | 4.4% in `send_packet` | 2.8%; not visible in the timings |
| Branch-free lookup of a flow's port (not kept) | 3.7% | 4.4% |
