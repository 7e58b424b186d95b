# Server queues in a parallel simulation

## Problem

Every host's requests pass through the same six FIFO queues, so one host's delay depends on all the
others. The simulation must keep that coupling, because lockstep polling is one of the faults under
test. It must also use all cores and give the same score on any number of them.

## Options

| Option | Outcome |
| --- | --- |
| One global event queue | Not built: it is sequential, and storm has about 1.4 billion events. |
| Conservative parallel simulation | Not built. The lookahead is one link delay, 20 us, which holds half a request on average. Blocking each host at its next request gives one barrier per exchange and host. |
| Draw every wait from a distribution | Not built: the waits would not arise from the hosts' polls, so a start-up burst or a badly spread schedule would cost nothing. |
| Use the previous epoch's arrivals as the load | Not built: 1,000 hosts that reboot together would not meet their own burst. |
| Run a copy of each poll scheduler ahead | Chosen. |

The regular poll schedule does not depend on replies. Before each epoch, every host lists its coming polls
with their forward delays. The arrivals are sorted and served, and each wait is written back. The
hosts then run the epoch independently. Epochs end at every host fault and then grow from 20 ms.
Ties are broken by host and request index, so the order does not depend on threads.

On storm with 32 hosts, none of 5.5 million requests was unplanned.

## Poll rates that depend on replies

Faster polling made the schedule only partly predictable. A 64 s epoch would let a fleet poll eight
times as fast for a minute at no cost, or suffer for a minute from load that it had already withdrawn.
The reference is the same code with every epoch at most 20 ms (`SimulationOptions::max_epoch_length`).
Each cell is the share with a bound within 50 us / the queue swell, with 94% declared and one seed.

| Rule | 3,370 hosts, 50 us service, congestion | 400 hosts, lockstep at twice the capacity |
| --- | --- | --- |
| Reference; 4 to 6 times the wall time | 78.9% / 154 | 54.7% / 196 |
| Restart at 1 s after an event, or when the fleet's net misprediction matters | 73.4% / 881 | 48.6% / 183 |
| Count each host's misprediction, and shrink down to 20 ms | 73.4% / 924 | 51.2% / 174 |
| Also restart at 20 ms after an event if over 10% of requests wait | 78.1% / 167 | 51.2% / 174 |
| Also 250 ms in place of 1 s (chosen) | 78.8% / 150 | 50.3% / 165 |

Reacting to mispredictions was not enough, because the first overload is over within one epoch.
Three lighter loads were within 0.2 points of the reference. In overloaded lockstep the chosen rule
stays about 4 points low on three seeds.

An unplanned request used to meet only the backlog behind requests that had themselves waited, which
misses nearly all waits at a low load, and all background load. It now takes the wait of the previous
planned request. Background hosts follow the simulated hosts' poll rate, 4 s late. That lag gave 40 of
the 3,370 hosts a swell of 3,410, and 148 once background hosts also stopped their extra requests behind
a backlog.

Slower polls in lockstep start 32 s after the event, when epochs were already long, so skipped polls occupied the
servers for 20 s more. `storm-short` (declared, 400 hosts, seed 464) had a bound within 50 us for 95.6% of probes, against
97.4% in `live`. The lag of the background hosts was a wrong guess: removing it left the gap. Epochs now grow by a
sixteenth while over 80% of requests wait, which gives 97.1%.

## Fleets that can overload their servers

4,000 hosts with a service time of 55 us, restarted in congestion, showed a wait of 11.5 s at a load of
0.22. The hosts raised their rate 30 s after the restart, when epochs were 16 s long again. The next plan
held 16 s of requests at a load of 1.76, which the hosts withdrew as soon as they met the queue.

A backlog can grow for seconds only if the fastest permitted polls exceed a server's capacity, which the
scenario states. Such fleets, with a margin of two, now have epochs of at most 1 s.

| Longest epoch | Longest wait | Requests for each path and second | CPU, s |
| --- | --- | --- | --- |
| 64 s | 11.5 s | 1.081 | 25 |
| 1 s (chosen) | 378 ms, in the restart's burst | 1.083 | 62 |
| 250 ms | 378 ms | 1.092 | 92 |
| 20 ms | 378 ms | 1.094 | 327 |

The single poll rule, which came later, does not overload these servers, and gives 378 ms without the limit
too. The limit stays, because the bench must be able to show that a rule does.

## Epoch length

4,000 hosts, the first 20 minutes of storm, one thread, CPU seconds of three runs on a loaded machine:

| Epoch | CPU, s | Memory, MiB |
| --- | --- | --- |
| 4 s | 35.1, 39.4, 42.8 | 216 |
| 16 s | 22.9, 25.6, 27.8 | 236 |
| 64 s (chosen) | 22.0, 22.6, 23.3 | 338 |

A host's state is evicted from the cache between two of its epochs, so short epochs mostly reload it.

## Background load

With 16 of 4,000 hosts, simulating the other arrivals one by one would be 250 queue operations for
each exchange. Outside lockstep the gap between two real requests is far longer than the queue's
memory, so the backlog is drawn from the stationary M/D/1 distribution, usually with one random
number. Lockstep arrivals are generated individually, already sorted, as order statistics.

The first version let background lockstep requests arrive with no link delay. That looked harmless
beside a window of 10 or 20 ms, and it was wrong: in an overloaded window only the first few
requests meet an empty queue, and a real host's request, which did have a delay, was almost never
among them. `lockstep.toml` with 96 hosts scored 98.4% against 99.99% for the whole fleet. With each site's
mean link delay it scores 99.985% and 99.987% on two seeds. A test that compares the queue swell with
real and with background hosts had shown the error (89 against 123).
