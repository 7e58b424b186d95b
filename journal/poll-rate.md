# One rule for the poll rate

[Load shedding](load-shedding.md) has since added a limit that also covers regular polls.

## Problem

[Three policies](faster-polls.md) with about 45 constants set the rate. They still let 100,000 hosts that rebooted in
congestion overload their servers: 93% within 50 us, against 97% with fixed polls.

## Demand

A queued sample adds half a poll and any other halves the count, so a path gets about (1 - u) / u polls if a share u is
unqueued. Only a path whose tightest limit is near an end of the bound counts. That keeps `storm-realistic` at 4.1
requests a second.

The first version was wrong behind a full queue that one packet in 100 passes. Each path was either well inside the bound
or far outside it, so none was polled faster. A queue of over 250 us now always counts, and adds two polls.

The rule reads each exchange, not the blocks of `PathHistory`. A block spans 7 s, in which the demand goes from 1 to 8 and back.
It also mixes the flows, so a probe of a longer route would count as a queue. The flows' lowest delays are needed for route
selection anyway, so reading the history would delete nothing.

After two queued samples in a row, an end within 100 us adds two polls too. That gains about 1.5 points on `storm-realistic`, for 4.8
requests a second in place of 4.2. Adding them after one sample gains no more for each request, and raises a quiet fleet from 1.1 to 1.3 requests a second.
Twenty other allocations (narrower margins, a minimum gain, polls without a queue, a slower decrease) all lay on one line:
about 5.5 points without faults for each request a second. Eight requests on every path gain 8 points.

## Limit

At first, feedback replaced the estimate of a server's load. Background hosts follow the simulated ones 4 s late and
all together, so they hid the main fault: with them, every variant below looked as good as fixed polls or better. Only
whole fleets showed it. Each cell is the share of bounds within 50 us / within 100 us, on one seed, in congestion with a
reboot of a quarter of the hosts and the loss of two servers.

| Variant | 2,000 hosts, load 0.5, 10 min | 1,000 hosts, load 0.33, 22 min | 1,000 hosts, load 0.5, 22 min |
| --- | --- | --- | --- |
| Fixed polls | 36.5 / 87.6 | 40.4 / 95.4 | 29.0 / 88.0 |
| Back off at the first late reply | 32.7 / 63.4 | | |
| Halve 3 s later, and rise slowly | 36.2 / 87.3 | 48.3 / 85.4 | 28.3 / 78.4 |
| **Halve 3 s later, stay, then rise every 2 s** | | 52.6 / 92.1 | 29.8 / 80.7 |
| The same, rising every 4 s | | 52.3 / 92.5 | 29.6 / 80.6 |
| That, with a cut to a third | | 41.9 / 85.4 | |

Hosts that back off at once remove just the excess, so the server stays at a load of 1 and most hosts never see a late
reply. A slow rise has a similar fault: the fleet spends minutes just below saturation, where nothing is late and few
samples are clean.

A whole fleet of 40,000 hosts with a service time of 12.5 us (load 0.5, 10 minutes) gave 47.2 / 82.8 with the first variant,
48.6 / 96.1 with the chosen one, and 49.0 / 96.1 with fixed polls. Its start-up burst overloads the servers, so it spends
most of that run in recovery.

Feedback alone leaves a loss on slow servers. Between loads of 0.7 and 1 a host has no signal but the forward queue, which it
cannot tell from the network's. The old estimate saw that load on slow servers, and did not overload them at all.

With background hosts, halving on every late reply left 40,000 hosts at one request a second (89% within 50 us, against
98% with one halving for each overload).

## Capacity

A review found what the scores hid: at a load of 2/3, feedback alone made requests wait for 1.3 to 1.4 s. A server that stamps
a request when it dequeues it shows no queue in its residence time. So [the load estimate](faster-polls.md#overloaded-servers)
is back, as a ceiling on the limit. With 4,000, 16,000 and 40,000 hosts the longest wait is then that of fixed polls: 2.7, 0.6 and 0.3 ms.

It did not end the loss on slow servers by itself. Its margin of one standard error favours more polls, and the estimate rises
only slowly, so the hosts that once underestimated the load kept their rate. Each cell is the share of bounds within 50 us /
within 100 us / the queue swell, for the whole fleets above on seed 31.

| Variant | Load 0.33 | Load 0.5 |
| --- | --- | --- |
| Fixed polls | 40.2 / 95.3 / 12 | 29.0 / 87.6 / 29 |
| Feedback alone | 51.9 / 92.1 / 304 | 29.8 / 80.1 / 166 |
| With the estimate | 49.3 / 92.3 / 15 | 28.7 / 77.2 / 29 |
| That, with a target load of 0.4 | 45.1 / 92.9 / 12 | 29.0 / 81.4 / 28 |
| That, with an estimate that rises 50 times faster instead | | 28.9 / 78.0 / 29 |
| That, with no margin instead | 47.9 / 94.6 / 13 | 29.5 / 85.0 / 28 |
| **The margin reversed above a service time of 60 us** | 44.1 / 95.4 / 12 | 29.3 / 87.3 / 28 |

Correlated network queues make the standard error too small. With 125 us servers at a load of 0.5 on the network of `storm-realistic`,
margins of one, two and three errors give 40.7, 42.7 and 41.6% within 100 us (fixed polls: 41.5%), and waits of up to 291, 1.8 and 1.4 ms.
The margin is therefore two errors. At a load of 0.1 that gives 63% in place of 70% (fixed polls: 47%).

The cost is the time to measure. `storm-realistic` with 10 us servers and no lockstep falls from 46.8% to 44.1% of bounds within
50 us. Servers within 6 us stay exempt, so 100,000 hosts still overload 5 us servers, with waits of 1.1 s: a miss.

A host that started behind a queue assumed capacity after 24 exchanges. A quarter of the hosts that reboot in congestion then
overloaded servers at a load of 0.5. Each cell is the share of bounds within 50 us / within 100 us / the longest wait, for 40 scored
hosts, 31 us servers and five seeds.

| Variant | 16,000 hosts | 4,000 hosts |
| --- | --- | --- |
| Fixed polls | 64.5 / 98.9 / 0.4 ms | 74.2 / 99.3 / 0.1 ms |
| Assume capacity | 67.0 / 98.3 / 596 ms | 99.4 / 99.5 / 0.3 ms |
| Assume that of 4,000 clients | 62.6 / 90.4 / 234 ms | 99.3 / 99.5 / 0.3 ms |
| **Assume it only once the bound has passed 250 us** | 67.0 / 99.0 / 0.5 ms | 94.3 / 99.4 / 0.3 ms |

A cap keeps the server just below saturation, where no reply is late. The chosen rule costs the small fleet 5 points until the
congestion ends. Undeclared hosts have wide bounds, and still cause one overload of 0.6 s. A saved estimate would remove both
faults, but needs a new calibration format.

## The first burst of a hold

The queue swell of `storm-realistic` was 2,000 to 3,400, against 25 with fixed polls. All of it was in the first seconds of lockstep.

| Cause | Fix | Swell after it |
| --- | --- | --- |
| The bench's background hosts kept their rate of 4 to 8 requests a second for 4 s, which no host does behind an outstanding request. | A lockstep event resets their rate. | 233, as for a whole fleet of 4,000 |
| A host's held extra request was followed by its regular one, so the first burst had a load of 2. | The extra request replaces that poll. | 25 |

The replaced poll lengthens the silence after a lost request by a second. At a loss of 2% that cost 2 points, so a path with a
loss in its last 64 requests is exempt.

## Held requests

Half the rate pays if the fleet's own requests make the queue, and costs otherwise. Within 50 us, 32 hosts:

| Variant | `lockstep` | Realistic network, window of 200 ms |
| --- | --- | --- |
| Never halve | 61.1% | 11.6% |
| Always halve | 77.5% | 2.9% |
| **Keep half if the forward delay fell by 30 us** | 75.2% | 8.8% |

Correlated queues fake that fall on some paths, which is the loss in the second column.

## Holds after `RATE`

Two overloads of 70 s within an hour looked like a server's policy, and held the interval at 64 s for an hour: 65% of
probes were answered. A limit now counts as a policy only if the previous interval ends it, and the interval halves with
each reply in place of every fourth. That gave 97.3%.

## Details of the schedule

- An unanswered extra request replaces the next regular one, unless the path has recently lost packets. The trial of half the rate starts after 16 held requests.
- While too few servers give usable replies for an answer, each of them causes only one short round.
- The pauses that tell a silent rate limit from an outage last 2, 4, 8 and 16 intervals, at different times for each server, and once in each silence 32 and 64 intervals.
  In the second silence of a series the host pauses after only two lost requests, so that outages of similar length do not count. Three lost requests that end without a pause end the series, and so does a loss of over 35%.
- The page is updated after every exchange in the first 20 s, while the bound is within about 0.2 s of reaching 1 ms, and while the quorum is about to go stale. A bound within 3 s of
  that limit is updated before half of its remaining time has passed, and one that is too wide to answer every 0.9 s. An end of 35 to 150 us that narrows by 4 us is published at once.
