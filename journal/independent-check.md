# The independent check

## Problem

The bench's scorer, its fault models and the product share code and assumptions, so they can be wrong
together. The check was written from the promises, the user docs, the public headers and `--help`,
without reading `src/`.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| Ground truth | The honest servers serve the system clock, and a client reads it around each answer. The median interval is under 0.3 us wide. | The bench's counter inversion, which is product code |
| Truth on another machine | The check's own NTP exchanges, joined by a limit on rate wander | The local system clock, which can be milliseconds from that of the servers |
| What to record | For each half second, the counts and eight extreme answers | Every answer: a full run has over 300 million. A client that judges by itself: its record could not be checked again with other ground truth. |
| Reboots | The documented table counter, which gives a new boot identifier and a rate of up to 210 ppm | The real counter alone. It is 8.5 ppm off here and may be near 0 elsewhere, where a lost rate would look like a resumed one. |
| Durability without power loss | `strace` fails `fsync` on one path, and the product must not report success | The daemon's `disk_fault_file`, which is product code |
| The honest bound | A control host with two silent servers, compared by 5 s period | Comparing single answers: the two hosts poll at different instants |
| Timing | Each step waits for a condition | A fixed schedule, which a busy machine turns into false failures |

The rejected options were reasoned about, not built.

A rebooted host waits up to 30 s for its ceiling, which is long enough to relearn its rate. One host
therefore stays off for 31 s, so that its first answer comes within the first round of replies.

## Results

All eight planted violations were caught, and the control host broke no rule. Confined to two cores
that four busy loops also used, the short form passed in 62 s.

Errors over 50 us occurred on hosts that had no rate yet, with two liars: up to 411 us, always inside
the bound. A daemon that is restarted every few seconds may never get a rate; one had saved none after
17 saves and 163 s.

## The fault that it found

The first three full runs all failed at the same step. The PostgreSQL primary's node is paused until
its standby has taken over and acknowledged batches, and is then resumed. Two runs lost 34 and 40
acknowledged batches, and in the third the cluster did not return to three running nodes.

The resumed Patroni 3.0.2 still saw itself as the leader in its cached cluster state. Its etcd v3
driver then took a new lease and wrote the leader key with an unconditional put. The new primary
demoted itself and followed the old one, which discarded the commits since the failover.
[patroni-fencing.md](patroni-fencing.md) has the fix.

## Separate machines

With the fix, the check passed on five machines: three PostgreSQL nodes, and two that each ran
servers, 22 hosts and benches. The primary was partitioned for 150 s, both host machines lost power
twice, and then all three store nodes lost power together. The record had 960 million answers, 318
restarts after a reported save and 2,751 acknowledged batches.

Those hosts polled their own machine's servers, because the round trip between machines was 1.4 ms
or more. In a 42 s trial with remote servers, hosts answered at most 45% of their reads. The check
placed the two system clocks 2.5 ms apart, to within 0.7 ms, and found no wrong answer among 2.9
million. That trial was too sparse to exercise the promises.

## A liar that invalidated the calibration

A later run on the same layout broke promise 4 on both host machines. The host whose liars send random
timestamps had never been restarted on one machine; a power loss restarts every host. Such timestamps put a
saved value of the point estimator above the decoder's limit, so the restart rejected the whole state. The
encoder now saturates, and a host with those liars restarts in every form of the check.

With that change, the check passed through a partition of the primary, two power losses of both host machines
and one of all store nodes: 941 million answers, 556 restarts after a save and 3,289 acknowledged batches.
[inherited-bounds.md](inherited-bounds.md) has the faults that the configuration steps found.

## Sequences that reading the code suggested

A later round read `src/` for state that outlives its evidence, and then reproduced each guess with real daemons.

| Sequence | Result | Now |
| --- | --- | --- |
| A false declaration or server list is corrected, and the daemon restarts with an empty or old disk | The old page stayed, 300 us wrong: 31 to 39% coverage | Fixed; host `corrections` |
| Six false declarations are corrected in pairs | No reload exceeded f changes: 7% coverage | Fixed, except on floors; the same host |
| A container mounts the page file, which is deleted between two daemons | Time went back by 8 us between readers | Fixed |
| A mounted runtime directory is renamed between two daemons | The same, by 10 us | Open |
| Both directories are deleted under a paused daemon, and a second one starts | The same, by 13 to 19 us | Open |
| Round trips disprove more than f declarations that a longer route had hidden | The audit graded answers `proved` that were 300 us wrong | Fixed; see below |
| Three servers drift 260 us away, and two of them return | The liar and two near servers excluded the points between the wrong bound and true time, so it never recovered | Fixed: the vote keeps excluded points inside its hull |
| A detour with saved floors changes direction while the daemon is down | No wrong answer | Hosts `floors` and `floors-old-disk` |

The audit now contradicts all of the time in which more than f disproved declarations were in use. That also
affects right answers from before a circuit got shorter, because both cases have the same timestamps. A fixed
lookback, as for other contradictions, would keep those, but also grade a wrong split `proved` for its whole life.

## Combined faults, and steps of the system clock

Earlier runs passed while a pause with interleaved servers, or a step of the system clock, gave wrong answers. The
scripted servers had no interleaved mode, and the system clock was the ground truth, so it could not be stepped.

| Question | Choice | Rejected |
| --- | --- | --- |
| Truth under steps and slews | A separate role whose servers and clients read `CLOCK_MONOTONIC_RAW` | Servers on another machine: the round trip of 2 ms leaves no answer |
| Groups | Seven entries in two lying votes, which are a majority of the entries | One entry for each liar, which passes even if groups are ignored |
| Source ports | The scripted servers hash the port to one of four delays in each direction | Real multipath routes, which need privileges |

With the `group` keys removed, the host `groups` had 52% coverage, so the check does see ignored groups. The role with
real steps did not catch the undone step of 3ce8539 in 90 s: probably too few exchanges meet a step at the
default poll rate. That fault needs a directed test.

At 0802d24 the full form passed with 501 million answers on 41 hosts. [Separate machines](separate-machines.md#combined-faults)
has the run with power losses.

The hosts `detour` and `detour-old-disk` no longer reach a `route_compensated` bound in the short form, and seldom in the
full one. Their detour starts 25 s after the daemon, and the causal bound then grew by 12 us a second for over a minute. On four
of four hosts the estimate meanwhile moved to the two near liars, 445 us off and inside the bound.

## Release 0.3.0

The check ran on commit 57bdcb1, before the last change of the carried interval, and has not been repeated since.

| Run | Result |
| --- | --- |
| One machine | 505 million answers, no violation; 8 of 8 planted violations found |
| Six machines with power losses, partitions, and steps and slews of their clocks | 1.37 billion answers, no violation; none of 2,606 batches lost |

It is weak in two places. Its hosts behind a detour seldom serve a carried answer, so it missed the failures that the swarm
found (carried-interval.md). Its hosts with a stepped clock did not find 0.2.0's fault with an undone step.

## Release 0.4.0

The check ran on commit 1bb9d82. No product code changed afterwards.

| Run | Result |
| --- | --- |
| One machine | 507 million answers, no violation; 8 of 8 planted violations found |
| Six machines with power losses, partitions, and steps and slews of their clocks | 1.25 billion answers, no violation; none of 2,037 batches lost |

On two cores, the planted fault `commit-not-synced` went unseen, because the bench committed one batch in the 5 s that the check waited.
It now waits for the injected syncs.

The check also found a loss of accuracy. Hosts that start cold with two near liars and latency in the forward direction have 12% of their
reads within 50 us, against 23% in 0.3.0. On a replay of that kind, the tuning in d43d462 took the share from 73.7% to 62.7%.
`hidden_queue_factor` = 8.3 alone restores 71.0%, and `error_share` = 0.34 alone 68.1%. The tuner's scenarios have no such host. Neither value is reverted yet.

## Release 0.6.0

A model that had not written the product listed the promises of the README and the manual, and compared them with the three checks.

| Gap | Now |
| --- | --- |
| Faults were paired at random, and no run said which had overlapped | Each part applies every pair, and computes the overlaps from its record. A missing pair fails the run. |
| The record did not show `route_compensated`, so a run with `route_floors` could check only proved answers | Each value must give every kind of claim, and flagged answers. A flagged answer by default is a violation. |
| In a long run, 99.9% let one half second of wrong proved answers pass | One wrong proved answer is a violation. |
| No check of the audit, of load shedding, or of a killed writer's intervals | The rules `audit_served`, `audit_refined`, `shedding` and `shedding_isolation`; `merged_event` counts confirmed events |
| The stream was compared only with `merge`, whose order, intervals and `uncertain` nothing checked | `true_time`, `order` and `certain` |
| The stream's daemons never failed, no host got an old disk, and a merger's "old disk" was empty until its first restart | All occur. |
| The stream's check ignored a listed file that did not exist, and a merger's exit code after a write error | Both are rules, and both found a bug. |
| A store's read could fail after every repair but one | Each must succeed. |

### Findings

| Finding | Cause | Outcome |
| --- | --- | --- |
| A slice had a permanent gap although no event was lost, so the default reader exited | An idle writer was killed, and its file was listed and removed. The index took the empty range that marks the death for lost bytes. | Fixed |
| `list-merged` printed a name that no longer existed | The writer renamed the file while the command waited for a merger. | Fixed |
| A merger aborted, and a publisher exited, if standard error was on a full disk | `fmt::print` throws. | Fixed: services share `log_message`. `test_stream_log.py` tests it. |
| After four pauses of 1 to 5 s, hosts polled a healthy server once in 15 to 47 s, and a bound of 45 us grew to 190 us | A stall looks like a queue that the fleet's shedding has drained. | No answer was wrong. [Load shedding](load-shedding.md) now ignores the stalls of a server that reports its waits, and not those of other servers. |

### Rules that were wrong

| Rule | Failure | Change |
| --- | --- | --- |
| `honest_width` | It assumes that a host and its control poll equally often. After those pauses they differ by up to 30 times. | The reference is the wider of the control and a replay of the host's own honest exchanges. The new `replayed_width` compares replays with and without the liars, at 1.1 in place of 1.5. Skipping periods with unequal exchange counts was tried first, and failed in holdover. |
| `relay_reply` | Its unconnected socket took a datagram with zero timestamps for a reply, twice. The sender was not identified. | It connects, and checks the origin timestamp. |
| `audit_served`, as first written | The audit dates an answer by its estimate, up to 0.4 ms from the served time. A new reader of a deleted page has no answer while the others do. A bound of 50,001 ns preceded the audit's crossing by 37 us, because the time and the ends are rounded separately. | It uses the answer's whole interval, needs all clients to be unanswered, and allows 1 ns. |
| The stream's recovery within 120 s | At a load average of 500, three runs missed it. The rules ran for minutes in the interpreter of the links' proxies, and judged a state from before the timeout. | The proxies have their own process, each revision is checked once, and the judged state follows the timeout. |
| `shedding_isolation`, as first written | At a load average of 200, the scripted servers really were late. | It first skipped such servers, which were all of them. Since the daemon ignores their jitter, it applies to every server again. |

### Review of those changes

A model that wrote neither the rules nor the product reviewed them. It recorded 200 s of the hosts with liars, with 8 pauses of honest servers, and edited that record.

| Change | Verdict | Evidence |
| --- | --- | --- |
| `honest_width` | **Weaker, and the old rule was right.** It had found the shedding after stalls, a fault of the product. A replay has the host's own polls, so it hides liars that reduce the polls of honest servers. | A host that is 4 times as wide, as served and in both replays, passes. Since the fix, the old rule holds: at most 0.91 in 520 periods, against 1.5. `replayed_width` is a useful addition, and catches a factor of 1.2. |
| `relay_reply` | Right. The datagrams had a root dispersion of hours, and a relay serves about 1 ms at most. | A mock that is 5 ms ahead or sends zeros fails. The origin check dropped none of 8,686 real replies. |
| `audit_served` | Right. It is blind only within one interval of the end of a failed period. | A tolerance that is 1% off, failures that start 50 ms late and omitted outages all fail. |
| The stream's recovery | Right. The 120 s remain, but the judged state can be one iteration later. | 25 of 25 plants were caught with a new seed. |
| `shedding_isolation` | The first failures were the same fault of the product. The rule is now stricter than its first form, which took a median. | One server with 79 of 160 polls fails. |
| `RandomRepliesKeepTheInvariant` | Right. Its assertions and its first 200 paths are unchanged, and the count only shows that halvings occur. | In a Python model of the limiter, the halvings on those paths fell from 4,456 to 964, as intended. The new paths add 1,181. |

`honest_width` therefore compares with the control alone again.

A reading of the limiter's change found no overflow, because timestamps are below 2^62 ns. A liar's residence times change only the rate of its own path.
In the model, a full buffer whose waits vary by 10, 20 or 50% is recognized after a median of 10, 48 or 425 replies, at a loss of 50%.

### The final run

`scripts/check-all.sh 60047` ran on the product of commit 0c4974d9, in 4 min 38 s on a shared machine. All ten parts passed.

| Part | Pairs | Checked |
| --- | --- | --- |
| Promises, `route_floors = false` | 89 of 89 | 618 million answers |
| Promises, `true` | 89 of 89 | 109 million answers; 79,482 sampled ones were flagged |
| Promises, `"quiet_direction"` | 89 of 89 | 89 million answers; 52,564 sampled ones were flagged |
| All three together | | 280,451 commit waits, 3,021 wide and 126,669 refined intervals, 88,736 claims of relays, 25,496 answers that only the refined audit passed, 6 overloads, 523 restarts after a save, 708 batches |
| Stream, each value | 99 of 99 | 10.3 million events and 4,426 revisions in all |
| Stores | 22 of 22 | 17,107 batches |
| Planted violations | | 20 of 20 in the running system, and 25 of 25 in the stream's record |

Ten minutes earlier, the same command on 77184d87 found no violation in 1.28 billion answers, but one stream part ended with an error. A restarted publisher
had no new index after 60 s, at a load average of over 300. A daemon's save and a writer's rotation stalled on the same disk for over 10 s and for 28 s. No timeout was changed.

The stream's two runs with a lost host disk and `route_floors` had no flagged event. The known issues of the README each have a passing test that shows them.

After the review restored `honest_width`, `scripts/check-all.sh 60048` ran on commit 15a97fbe, which has the release's product. All ten parts passed again, with every required pair, on 830 million answers.
