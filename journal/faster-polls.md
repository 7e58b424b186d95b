# Faster polls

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
| **The same, and no extra requests without evidence of capacity** | As fixed polls | As fixed polls |

Feedback alone bounds the queue, but the fleet must overload the server to get any feedback. The evidence is a service
time under 60 us. That alone excluded idle servers that wake slowly, so a period without queueing counts too.

This does not protect a fast server with very many clients: 16,000 hosts at 41.6 us fall from 61.3% to 55.6% in the
congested case. A lower threshold would deny faster polls to ordinary servers that have capacity for them.

## Rate limits

NTPsec's score at one request a second settles at 1.025, above its default limit of 1. A backoff without memory
therefore met a `RATE` code every minute. With a hold time, a model of that limiter sends two codes in the first
ten minutes and none in the next 45.

Backing off whenever a server is silent would delay the recovery from every outage. Staggered pauses do not:
after outages of 5 to 194 s, the host is synchronized within 3 s.
