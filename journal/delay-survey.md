# The delay survey

A survey must propose one-way delays, and a round trip does not show its split. The example has a remote
path of 300 us forward and 100 us back, root distances of 1 us, and a slack of 6% plus 2 us.

| Option | Near path | Proposal (us) | Result |
| --- | --- | --- | --- |
| Half of the least round trip (computed, not built) | | 186, 186 | False by 86 us, and no round trip ever disproves it |
| Limits against all servers' clocks (default) | 10 us each way | 267, 76 | True if the servers are honest during the survey |
| The same with `--max-asymmetry 4us` | 40 us each way | 270, 80 | Also assumes that much of the shortest path |

Each packet excludes a half-plane of the host's offset and rate. The survey clips a polygon with all
packets of 20 s, and takes each packet's least delay over its vertices. The bound estimator was no fit: it
looks only backward, so its first intervals are wide, and the widest would set the minimum.

In 1,000 random networks with up to six paths, any asymmetry, queues and honest server errors, no proposal
exceeded a true delay, with the percentage slack at zero.

A server that is wrong by less than its path hides looks like an asymmetric route. Capping each direction
at half of the round trip would cover that, but leaves 100 us of bound in the example. The survey
instead named each path whose directions differ by more than 10 us. It now also
[gives both the smaller delay](bug-survey-constant-queue.md) by default.

## Queues, wake-ups and multipath members

The proof above covers the packets that the survey saw. It fails for later ones if every packet waited: in a
queue, for a sleeping core, or on a longer multipath member.

The survey now sends each server eight trains of three requests a second. Each of 96 ports carries five trains, a
second apart. After a train's first reply, the thread moves to the core that received it (`SO_INCOMING_CPU`)
and spins. `/dev/cpu_dma_latency` would keep every core awake, but needs root and affects the whole machine.

| Test for a standing queue | Assessment |
| --- | --- |
| A share of all packets within 10 us of the minimum | Not built. A busy member among 16 gives 1%, and a queue that varies by 500 us gives 2%. |
| Three ports reach the minimum, and 10% of their other trains do; three trains a port | Accepted 3 of 80 uniform queues of 500 and 2,500 us, on one chance pair each |
| Three ports reach it twice, 10% of the other trains do, and they span a third of the survey; five trains a port | Chosen. It accepted none of those 80, and refused none of 40 paths with four unequal members at a load of 0.67. |

Only a train's last packet counts, because three draws from a uniform queue would triple the share.

These are forward proposals in us on a kernel network with a 100 Mbit/s, 3 ms queue, on a loaded machine. Each
cell has three surveys of three servers. A spinning relay made the long path, whose true delay was about 207 us.

| Path and load | 3ce8539 | Now |
| --- | --- | --- |
| Long, idle | 190 to 196 | 189 to 191 |
| Long, 60 Mbit/s of UDP | 191 to 197 | 189 to 191 |
| Long, four CUBIC flows | 191 to 892 | Refused |
| Long, four flows each way | 565 to 1,029 | Refused |
| Long, one flow with a 24 KiB window | 338 to 597 | Refused |
| 3 us; CUBIC, Reno, BBR, or windows of 12 to 24 KiB | 0 to 1,369 | 0 |

On the short path the eightfold rate alone finds an empty queue. A queue that varies by less than about 100 us
puts 10% of the packets within 10 us of its minimum, and still passes as distance.

## The prediction

The advice used to assume empty queues. The survey now runs the production estimator on its own exchanges.

These are percentages of the time within 50 us behind the 3 ms queue, for one run each:

| Load | From each train's last packet; a daemon two minutes later | From its first packet; a daemon in the same minute |
| --- | --- | --- |
| Four CUBIC flows | 100; 6 | 38; 51 |
| Four BBR flows | 80; 0 | 30; 39 |
| Four flows each way | 100; 58 | 47; 53 |
| One flow with a 24 KiB window | 100; 7 | 83; 76 |
| One flow with a 12 KiB window | 100; 68 | 100; 97 |
| Long path, 60 Mbit/s of UDP | 100; 100 | 92; 100 |

The columns differ in two ways, and in the daemon's estimator. With the first packet and a daemon two minutes
later, the mean prediction for CUBIC was 66 against 5. The survey and the TCP flows shared cores, so the survey may itself have
opened gaps in the queue. A train's later packets are not independent samples of the queue, so the first is used.

It first named the queued direction from its own delays at the centre of each window's polygon. A reverse queue
that filled half of a window moved the centre, and was named as a forward queue. The estimator's queueing figures
replaced that, so `status` and the survey share one diagnosis.

Behind a TCP queue the lowest recent round trip rises too, and `status` named a longer route or a missing
declaration in most samples. A route adds no variation, so a path whose queueing is at least 300 us and a
quarter of its undeclared round trip now counts as queued.
