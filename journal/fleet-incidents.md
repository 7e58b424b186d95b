# Incidents of a fleet

On 24 daemons, a reroute and two liars gave 14 alerts, of which none named a circuit or a direction. `status` advised a nearby
server, and the audit listed 199 failed periods without the reroute. No host had the evidence: the estimator reports the increase of a
round trip, but not its direction, and a server's offset is missing exactly when a detour ends the answers.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where the direction is measured | From the offsets in Prometheus; in the estimator; in the daemon, against the counter | The daemon. An offset moves for minutes after a step, and needs an estimate. The estimator would cost every simulation time for a diagnostic. |
| Series | A gauge for each path and direction; series only during a fault | The latter: one more series on a healthy host, and the hysteresis exists once, for the command, the alerts and the audit. |
| The audit | Its own rules on the recorded round trips; the same evidence and function | The same, so history version 7 has the site and the delay faults: 4 bytes, the site's name and a byte for each server in a block without a fault. |
| Grouping over time | Stitch the reports of every 10 s; decide each fault at one instant near its middle | The latter. Reports during the onset are partial, and stitching them would keep their mistakes. |
| Which site is cut | A configured site for each server; components of the sites that reach a common server | Components, which need no configuration. The price: a circuit between two sites gives two incidents. |
| Fewer alerts | Relabel the old ones; add one alert and inhibitions | The latter, because users route on the old names and on `site`. Without the inhibitions there are now more alerts, not fewer. |

The rules of the alerts repeat the thresholds in PromQL. `test_fleet.py` checks that the command, the exporters, the alerts and the audit name the same
causes in one live run.

## Time until a fault is named

`benchmarks/fleet/live_incidents.py --noisy`: the network of `storm-realistic-short`, a scrape every 15 s. The time is from the fault until every
later report has exactly its cause, direction, servers and hosts. The first run had 24 hosts, and the second 32 hosts, another seed and the fixes below.

| Fault | Alone | With the three others |
| --- | --- | --- |
| A detour of 3 ms to two servers | 29 s, 30 s | 28 s, 28 s |
| A liar | 15 s, 18 s | 35 s, 36 s; it waits for the rebooted hosts |
| A cut site | 28 s, 30 s | 27 s, 29 s |
| A reboot with 20 s of downtime | 29 s, 35 s | 30 s, 36 s |
| A detour of all of a site's paths | 28 s, 30 s | |
| Congestion with a mean of 450 us | 34 s, 33 s | |
| A dead server | 29 s, 30 s | |

About 15 s are the daemon's two blocks or its verdict, and 15 s the scrape. For up to 8 s during that scrape, a dead server or a cut site is reported as `unreachable_server`.

The whole of `storm-realistic-short` on 120 hosts gave its four detours and the liars with the right hosts after 32 s, and the congestion with 59 of 60 hosts after 51 s and all after 61 s.
The 15 hosts that crashed during the detour appeared as unsynchronized for no known cause for 30 s, and then in a detour of unknown direction. The audit had the
seven true incidents, that one, and two false ones of two hosts and 15 s, where the congestion ended as a detour began.

## Quiet runs

| Network | Hosts and time | Reports with an incident |
| --- | --- | --- |
| `storm-realistic-short` | Six seeds, 12 hosts, 15 minutes each, before the fixes | 0 of 4,963 |
| `realistic/default-site`, without its microbursts | 120 hosts, 7 minutes | 0 of 79 |
| `realistic/tcp-sawtooth` | 120 hosts, 7 minutes | 15 of 79, each with a host that was really unsynchronized |

## What failed

Each of these passed the unit tests and failed in a live run.

| Fault | Cause | Fix |
| --- | --- | --- |
| A detour within 25 s of a daemon's start had no direction. | The estimator's increase was subtracted from a block that had both routes. | Use its shortest round trip. |
| In the storm, 94 of 99 hosts lost the direction to the two liars. | The lie began 10 s after the detour, within the blocks that measure it. | Remove a step from the samples if it exceeds both round trips. One host of 120 still lost it. |
| A quiet `default-site` had detours on 3 of 120 hosts, which never ended. | On a busy path, five samples are often 500 us above the day's shortest round trip. Twelve hosts had been too few to show it. | An inherited detour takes twice the threshold, and the baseline is learned anew after it. |
| A quiet `tcp-sawtooth` had congestion on a tenth of a site. | The queues are real, but each host has its own. | Under 1 ms, an incident takes a quarter of the site. |

## Time of a report

`benchmarks/fleet/query_time.py`, with Prometheus 2.42, on 32 cores that other work kept at a load of 60 to 120. So these are upper limits, and they vary by a factor of two. In the storm,
half of the hosts have six detours, all have two liars, a tenth have rebooted and a tenth are down. At 40,000 hosts, the exporters had only the 14 series that a report reads.

| Hosts | Rules | Quiet: median, slowest of 7 | Storm |
| --- | --- | --- | --- |
| 4,000, first queries | Yes | 0.27 s, 0.52 s | 1.14 s, 1.43 s |
| 4,000, beside nine live runs | Yes | 0.60 s, 2.23 s | 2.86 s, 5.84 s |
| 4,000 | Yes | 0.51 s, 1.73 s | 0.68 s, 1.43 s |
| 40,000, first queries and rules | Yes | 5.7 s, 11.0 s | 31.6 s, 43.9 s |
| 40,000 | No | 6.7 s, 8.8 s | 11.5 s, 14.6 s |

Prometheus took about 20 us for each series that a query read, on one thread. The longest query of a quiet fleet counts 240,000 paths, which took 5.0 s alone, and is the limit for this
design; in the storm, the 192,000 faults took 5 to 9 s. `curlewctl` itself takes 0.25 s of CPU and 60 MiB for the quiet 40,000, and 1.3 to 2.2 s and 280 MiB in the storm.

| Change, on one Prometheus in the storm of 40,000 | Three alternating runs |
| --- | --- |
| Joins with `timestamp()` and `max by` in PromQL | 16.8 s, 31.0 s, 20.3 s |
| Joins in the client, and the search for old outages only where needed | 11.9 s, 18.9 s, 14.4 s |
| Also a query for each site | 16.2 s, 15.3 s, 10.1 s. No gain was measurable without idle cores, so it was dropped. |

To go further, each host would export its servers as one series, so that the count reads a sixth as many.

The incident rules first took 17 s for an evaluation at 40,000 quiet hosts, and 44 s in the storm. They now read each fault's series once, and count the hosts every 15 s: 1.1 s in
the storm of 4,000, and not measured again at 40,000. The older group `curlew-fleet` takes 5 to 19 s at 4,000 hosts on this machine, and 24 s at 40,000, against its interval of 5 s.

### The rules at 40,000 hosts

A tester's report timed out in this storm, on four loaded cores where two rule groups took 21 and 31 s. That timeout did not repeat. Single queries take 6 to 8 us for each series that they read, however they are written:
`last_over_time`, `present_over_time` and a sum that drops labels all gained nothing. So the rules now read fewer series, and no group reads two metrics that every path has.

| Change | Gain | Cost |
| --- | --- | --- |
| The two recordings of faults run every 15 s, as the scrapes do, and not every 5 s | A third of their CPU time | `CurlewIncident` comes up to 15 s later |
| `CurlewBoundWide` reads three series of a host, not six | 0.99 s against 1.89 s | It needs a scrape in the last 20 s |
| `curlew-servers` and `curlew-routes` are groups of their own | They run beside `curlew-fleet` | The rules can take more cores |

The benchmark's hosts now have the 27 series that a report or a rule of 5 s reads. These are single runs with `GOMAXPROCS=4`, at a load of 50 to 150 for the new rules and up to 560 for the old ones, which therefore look worse than they are.

| Storm | Old rules | New rules |
| --- | --- | --- |
| Report: median, slowest of 7 | 13.1 s, 15.2 s | 12.1 s, 13.4 s |
| Longest group with an interval of 5 s | 30.7 s | 8.8 s |
| `curlew-incidents`, and `curlew-faults` | 4.8 s every 5 s | 0.1 s every 5 s, and 7.7 s every 15 s |

The report is no faster, and its queries are unchanged. It reads about 1.1 million series, which is 9 s of Prometheus's CPU time, and takes 5.9 s on four cores without rules. The groups of 5 s still overrun on such a machine.
Only fewer series would change that, such as one series for a host's servers. With the old rules, the overloaded Prometheus also failed some evaluations with duplicates of one series; the cause was not found.

The audit's grouping took 8.8 s in its worst case: 4,000 hosts with a dead server for a month, and 100 unrelated faults each.

## A second review

Over 30 new live scenarios of 4 to 52 hosts ran for 150 s each, with relays, PTP sources, hubs, partitions, flapping routes, slow polls and colluding servers.
These were wrong:

| Symptom | Cause | Change |
| --- | --- | --- |
| Two of three servers stepped by 50 ms, and the honest one "gives a wrong time". When all stepped, there was no incident after 4 s. | The hosts follow the majority after a contradiction, and only the verdicts were evidence. | A contradiction is a fault of every path of the host, in place of the verdicts that begin within a minute of it. |
| Three liars of six gave 78 incidents in the audit, mostly dead servers and cut sites. | The daemon ignored the verdicts during a contradiction, and the audit did not. | The audit ignores them too: one incident. |
| The audit omitted the host whose fault ended last, and a host that was cut off alone. It listed a small lie twice. | Only one observation decided each fault, and it had no unsynchronized hosts. | Observations that share most of their evidence are one incident. |
| A site whose series had stopped or vanished gave "No incident", as did dead hosts under `--label site=NAME`. | Only `up == 0` showed an unreachable host. | A host is unreachable if its metrics are over 2 minutes old, or have vanished in the last hour. |
| With 128 exporters that did not answer, every later one was down too. | All requests had one deadline. | Each batch has its own. |

The audit also drops an unknown direction of under a minute next to a known one, which made the storm's two false incidents. Six shorter storms did not
reproduce those, so only a unit test shows this.

Two limits remain, because the hosts have no evidence against them. A forward detour of 3 ms with a simultaneous step of the server by -3 ms is exactly a reverse detour.
And if two of three servers drift at 10 ppm, hosts that are far from them follow without a contradiction, and outvote the third.

The group `curlew-fleet` took 5.8 s for an evaluation at 4,000 quiet hosts (the sum of each rule's median of three queries, at a load of about 70). Prometheus reads every series
that a selector matches, and the rules read those of each path 16 times. They now select by label, or record the few faulty paths once: 1.4 s, and 1.2 s in the benchmark's storm,
which changes no verdict. The rules without a duration moved to a group with an interval of 15 s, which takes 0.9 s. A condition on a path must now hold at four instants 5 s apart, not at every scrape.
