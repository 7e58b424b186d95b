# Faster polls

[One rule for the poll rate](poll-rate.md) has replaced these policies. It keeps the load estimate.

## Problem

With declared delays, `congestion` proved 50 us for only 87% of probes. On a real kernel network, four TCP flows
left a host unsynchronized for 73 to 79% of the time although its error was 4 us. In both cases the bound grows
between the rare packets that meet no queue.

## The signal

The host measures the share of round trips near the recent floor. That share does not depend on the poll rate when
delays are independent, so the decision does not oscillate. The floor spans 32 to 64 exchanges, not a time, so it
follows a slow queue or a new route more closely at the faster rate, and the host slows down again.

Share of probes with a bound within 50 us, and requests per path and second (`--declare 0.94`, 200 hosts, seed 4411):

| Variant | congestion | reroute | route-flaps | storm |
| --- | --- | --- | --- | --- |
| Fixed polls | 86.5%, 1.00 | 98.7%, 1.00 | 94.2%, 1.00 | 92.1%, 1.00 |
| Four polls a second | 99.1%, 1.16 | | | |
| **Eight** | 99.8%, 1.21 | 99.4%, 1.00 | 99.3%, 1.19 | 92.4%, 1.01 |
| Eight, without the trigger on a step | 99.7%, 1.20 | 98.6%, 1.00 | 96.2%, 1.12 | 92.4%, 1.01 |
| Eight, also below a 25 us bound | 100%, 2.03 | | | |
| Eight, also on clean paths while the bound is 38 to 70 us | | 99.4%, 1.01 | | 92.0%, 1.01 |

The last variant was a wrong guess. `quiet` stays at 1.00. Paths with lasting queues do not: `tuned-site` averages
1.8 and `busy-queues` 4.6, where the share within 50 us rises from 99.2% to 99.9%.

On the kernel network (420 s, one run each), upload, download and two-way TCP load give 100% within 50 us, against
21%, 27% and 89% for the first release. A start inside the queue gives 98.3%. These figures include the new estimate.

## Overloaded servers

A server that stamps a request when it dequeues it hides its queue, which then looks like forward congestion and
attracts more requests. At 1.5 times the needed capacity (4,000 hosts, 166 us for each request; shortened scenarios):

| Protection | Quiet | Congested |
| --- | --- | --- |
| Fixed polls | 99.9% | 55.2% |
| One outstanding request, and backoff after late replies | 97.9% | 47.8% |
| The same, and no extra requests without evidence of capacity | As fixed polls | As fixed polls |

Feedback alone bounds the queue, but the fleet must overload the server to get any feedback. The evidence was a service
time under 60 us. That alone excluded idle servers that wake slowly, so a period without queueing counted too.

That did not protect a fast server with very many clients, and a lower threshold would deny faster polls to
ordinary servers. So the host now estimates the load itself. The server's queue is in the forward direction only, and
consecutive delays match when both packets met no queue. The ratio of forward to reverse matches cancels a symmetric
network, and needs the rate but no offset.

Each cell is the share with a bound within 50 us / within 100 us / the queue swell. Seven of ten minutes have forward
congestion, after 30 minutes of warmup; 80 scored hosts, the rest as background; seed 451.

| Hosts, capacity | Fixed polls | Evidence of capacity | **Load estimate** |
| --- | --- | --- | --- |
| 4,000, 1.5 | 35.3 / 70.3 / 1.1 | As fixed | As fixed |
| 16,000, 1.5 | 38.2 / 87.1 / 1.1 | 40.2 / 78.2 / 4,160 | As fixed |
| 40,000, 1.5 | 44.8 / 95.4 / 1.1 | 49.2 / 79.3 / 23,808 | 44.7 / 95.4 / 1.1 |
| 100,000, 1.5 | 54.5 / 98.0 / 1.1 | 53.7 / 82.2 / 34,650 | 54.8 / 98.1 / 1.1 |
| 4,000, 3 | 50.8 / 96.3 / 1.1 | 47.9 / 90.5 / 597 | 51.7 / 96.1 / 1.5 |
| 16,000, 5 | 63.2 / 99.0 / 1.1 | 94.8 / 99.9 / 816 | 96.7 / 100 / 3.5 |
| 16,000, 10 | 65.7 / 99.1 / 1.0 | 99.5 / 100 / 1.5 | 99.5 / 100 / 1.4 |
| 100,000, 2 | 61.5 / 98.8 / 1.1 | 67.7 / 91.2 / 50,838 | The same: a miss |

What failed on the way:

- The square root of the ratio, which the idle probability suggests, ignores that short waits match too. It let 4,000
  hosts overload servers with five times the needed capacity.
- Correlated network queues resemble load. On `busy-queues`, whose servers are idle, the request rate fell from 5.3 to
  3.7 and the share within 50 us from 99.86% to 99.48%. So the estimate rises slowly, and servers within 6 us are
  exempt, which causes the miss above. With 25 us servers that scenario still loses about 0.1 points.
- A host that starts behind a TCP queue on the kernel network answered within 50 us 16% of the time. It now discards
  its samples when a faster round trip shows that they were all queued. That gave 96%, and noise in two minutes of
  samples still held one path in six to 4 to 6 polls, so `download` fell to 98.7%. The estimate now discounts one standard
  error, and a server whose residence times show that it usually sleeps is exempt. With a threshold of 80% of
  replies, a start behind the queue still gave 92.7% to 100% in three runs, and 50% did no better. The exemption
  applied only up to a service time of 60 us. Side by side (two runs of 130 s each), that gave 89.4% and 100%, the earlier
  evidence of capacity 90.8% and 95.8%, and an exemption at any service time 99.3% and 100%.
- The start-up burst of a fleet overloads such servers by itself, and passed for a network queue.

## Storm

Points of all probes with a bound over 50 us / over 100 us (`--declare 0.94`, seed 450, 240 hosts before and 120 after):

| Period and hosts | Cause | Before | After |
| --- | --- | --- | --- |
| Lockstep, all sites | The servers' load in the window is 0.99 | 3.09 / 0 | 0.23 / 0 |
| Detour, site c | Undeclared delay, margin and growth add up to 46 us | 2.23 / 0 | 0.01 / 0 |
| Detour, crashed hosts | A floor loses the growth of the bound since the last save | 2.60 / 0.26 | 1.75 / 0 |
| Detour, rest of site b | Once the liars return, the third best path decides, not the best | 0.52 / 0 | 0 / 0 |

| Variant (120 hosts) | Within 50 us | Within 100 us |
| --- | --- | --- |
| Before | 92.2% | 99.61% |
| Only a save every second while floors are served | 92.4% | 100% |
| Only four polls on paths with a floor | 93.9% | 99.96% |
| Saves every 2 s, and two, four or eight polls | 94.1%, 94.3%, 94.5% | 100% |
| Saves every 2 s, and two polls, or four above 35 us | 94.4% | 100% |
| **The same, and half the rate in lockstep** | 98.0% | 100% |

The answer to lockstep was fewer requests. Paths halve their rate until the queue ends, which leaves 0.7 requests a
second and a mean bound of 23 us in place of 41. The later floors were also 6 us tighter. The first 32 s stay at the
full rate, so the run still has its 25-fold swell.

A copy of the state in the runtime directory was not built. A durable save every second is nearly as fresh, and gained
0.1 points over one every 2 s; the rest of the gap is the 5 s without a daemon.

Extra polls for floors under correlated queues cost `tuned-site-reroute-step` 1.1 points of its share within 50 us,
and `lrd-queues-reroute-slow` 1.6. Requiring a steady lowest round trip removed both losses.

## Lockstep in `compare`

Curlew's queue swell was 5,182 against chrony's 27 (`storm-short`, declared, seed 450). The relay gave requests the waits
of a burst without holding them, so the host saw congestion, and each extra request lengthened the burst. The relay now
holds them, and the host treats a long residence time as a hold. The swell is 27.5, and the share with a bound within
50 us rose from 74.7% to 93.0%. chrony's rose from 75.7% to 77.7%, and its swell is 20, because late replies slow its polls.

## Rate limits

NTPsec's score at one request a second settles at 1.025, above its default limit of 1. A backoff without memory
therefore met a `RATE` code every minute. With a hold time, a model of that limiter sends two codes in the first
ten minutes and none in the next 45.

Backing off whenever a server is silent would delay the recovery from every outage. Staggered pauses do not:
after outages of 5 to 194 s, the host is synchronized within 3 s.
