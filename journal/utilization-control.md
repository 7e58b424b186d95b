# Utilization control

Closes [bug-whole-fleet-saturates-servers](bug-whole-fleet-saturates-servers.md). It builds on [load shedding](load-shedding.md). All runs have `--declare 0.94`.

## Problem

This is one server of `overload-2000-1ms`, with all hosts, in a68c3bb6. Its capacity is 0.5 requests a second for each host.

| Seconds | Requests a second | Requests without a wait | Mean wait | Bounds within 50 us |
| --- | --- | --- | --- | --- |
| 60 to 270, the hold after the start | 0.36 | 28% | 1.3 ms | 85% |
| 270 to 1,800 | 0.44 | 9% | 13 ms | 15 to 45% |

A bound needs requests that do not wait. At a load of `r` their rate is `r (1 - r)`, which is highest at 1/2. But the only signal was a queue that grows by milliseconds, at a load near 1.
The delayed reaction and the hold kept the mean load down only while all hosts halved together. After the first hold they no longer did, and each halving made room for the others.
With a tenth of the requests passing, 16 in a row often waited. The next fast one then counted as a shift, and margins were 44% of the mean bound.

The sample's 256 representatives are a noisier load, whose larger excursions made them halve together more often. So the model was not wrong, and it has no change apart from the new inputs of the limiter.

## Design

**Invariant: after an overload, each reply moves the rate by at most 5%, and the expected move is zero only at the target load.** The equilibrium then depends on neither the history nor simultaneous halvings, so a sample finds the same one.

`DelayMatcher` compares each one-way delay with the previous one of the same flow. The tolerance is a quarter of the service time, or the median change of the reverse delay if that is larger.
A server's queue varies only the forward delay, so the ratio of forward to reverse matches falls with the load, and is 1 for symmetric jitter of any size.
`UtilizationController` multiplies the rate by `1 + 0.05 (forward match - target x reverse match)`. The target ratio falls with the rate, which pulls the hosts' rates together.

A server that stamps on arrival reports its waits, so for 30 minutes after a full buffer the same controller counts the requests that waited for at most four service times, or 250 us.
The first version had neither that time limit nor the 250 us. A model tester showed that a real idle server's wake-ups then passed for load, and kept a host at a low rate for good. The simulator's constant service time had hidden that.
The time limit lets the buffers fill again: over 70 minutes a million hosts have 74% of their bounds within 50 us, against 98.5% without the limit and about 65% before.

Jitter of the forward direction alone looks like load. Four limits reduce that cost, but [do not remove it](bug-forward-jitter-keeps-low-rate.md):

- Only a halving of the regular polls activates the controller, and only if the recent matches show no spare capacity.
- It does not for 10 minutes after 256 replies in a row at the regular rate.
- The rate stays above half of the halved one.
- A cumulative sum deactivates the controller when the matches stay under half of the target. It lasts about as long as the controller had held the target before.

This replaces the delayed reaction, the hold, the separate threshold for reported waits, and the 30 minutes in which one growth sufficed after a full buffer.
The goal of one law for all of polling is still missed: the detection of an overload and `PollRateController` keep [their cases](load-shedding.md#why-two-mechanisms-remain).

## Results

Each cell is the share of bounds within 50 us / the worst host's share of answers within 50 us, on seed 7919.

| Scenario | Whole, before | Whole, now | 40 hosts, before | 40 hosts, now |
| --- | --- | --- | --- | --- |
| `overload-40000-50us` | 64 | 98.9 / 100 | 86 | 98.9 / 100 |
| `overload-2000-1ms` | 22.1 / 79.1 | 95.7 / 100 | 47.1 / 100 | 96.6 / 100 |

Variants of that network, on seed 11, in minutes 15 to 30. Some rows are from intermediate versions with the same law.

| Fleet | Before | Now |
| --- | --- | --- |
| 800 hosts at a load of 0.7; 1.1; 2; 8 | 96.7; 93.8; 63.1; 2.7 | 99.9; 99.7; 94.1; 10.5 |
| Samples at a load of 2, with 5; 10; 20; 50 us | 99.7; 98.5; 94.6; 87.4 | 99.7; 99.7; 99.5; 98.6 |
| Samples at a load of 5, with 10; 20; 50 us | 64.4; 56.0; 31.0 | 73.0; 67.8; 51.0 |
| 400 hosts at a load of 2, hours 1 to 3 | 33.8 | 92.3 |
| 800 hosts: a crash of all; restarts over 10 minutes; lockstep | 72.3; 60.3; 33.6 | 89.4; 80.9; 77.0 |
| 800 hosts: congestion; forward congestion | 29.0; 40.0 | 43.7; 61.6 |
| Arrival timestamps, minutes 8 to 15: 50 us with buffers of 64; 4,096; 20 us with 1,000; 5 us with 4,096 | 65.6; 94.7; 54.7; 69.1 | 81.6; 100; 100; 95.3 |
| Realistic network, bounds within 100 us: 800 hosts; a sample with 20 us | 10.5; 37.2 | 27.4; 39.2 |

`storm` and `storm-realistic` have the same scores as before, with and without declarations and route floors: the controller needs a slow server or a full buffer.

In 200 random scenarios with 5 us servers, the mean scores are equal to four digits. Of 3,000 swarm scenarios 16 fail, and 15 of those failed before. The other has four answers that liars widened, as 12 of those do.
Behind the kernel network's upload, three short runs on a saturated machine had 73, 90 and 100% within 50 us, against 79, 90 and 92% before. With both directions loaded, both builds had 100%. After a start in the upload it was 88 against 99%, in one run each.

## Costs

| Case | Before | Now |
| --- | --- | --- |
| 800 hosts on 2.5 ms servers that stamp on dequeue and buffer 16 requests: worst host; bounds | 100; 62.7 | 89.1; 72.9 |
| A sample on 50 us servers at a load of 2, in congestion: worst host; bounds | 99.3; 41.6 | 95.7; 44.2 |
| A sample on 20 us servers at a load of 2, realistic network: worst host | 99.6 | 98.8 |
| An idle 30 us server with lasting forward jitter, after a detour: requests a second; bounds | 0.95; 99.2 | 0.74; 99.1 |
| Arrival timestamps and unlimited queues at a load of 2: longest wait | 0.5 to 0.9 s | 0.7 to 1.1 s |
| Reboot of 200 hosts at a load of 2; 5; 8: median first answer | 19; 83; 160 s | 22; 76; 141 s |

In the first row, each random loss used to count as a full buffer, because the service time is over 1 ms. That kept the load at 0.4 by accident, and at 0.2 with the new controller, so it now needs two losses in five requests.
Hosts that miss the growth of so short a buffer keep their rate, and the controller lowers that of the others.

## What failed

| Variant | Result |
| --- | --- |
| One target ratio for all paths | Distant hosts see little of a short queue. 10 and 20 us servers stayed near saturation: 32 and 36% at a load of 5. |
| Comparing consecutive exchanges of any flow | Unequal routes hid the queue from real hosts, but not from the representatives. The sample sent 0.69 requests a second, at a capacity of 0.5. |
| Activation only after a wait of 64 service times | Halvings kept the queue below that, so restarted hosts never joined: 33% with restarts, and a worst host of 40% in three hours. |
| A cumulative sum that lasts for 40 exchanges | After 6 minutes of forward congestion the fleet gave up, and saturated the servers for over 8 more: 43%, against 66%. |
| For reported waits, a growth threshold that rises with the gap, and no controller | A buffer of 20 ms stayed full: 63% against 85% for a million hosts. |
| The controller, with the memory of a full buffer | Hosts without that memory kept their rate, and the others fell to one request in 32 s: 39% with a buffer of 64. |
| Halving at frequent losses on a path of over 2 ms, for a full buffer that stamps on dequeue | Answers rose from 0 to 99% with a buffer of 64, and stayed at 0 with 4,096. It also sheds on a long lossy route, so it was left out. That bug is open. |

In two of five seeds of `overload-1000000-arrival`, one server's buffer stays full, as all six did before. The cause is not found. Two guesses were wrong, which both assumed that those hosts never learn the service time.

A 5 us server that stamps on dequeue has no controller, because jitter hides its queue. Its waits are harmless up to a load of 0.9, but its fleet still finds the capacity by exceeding it.
