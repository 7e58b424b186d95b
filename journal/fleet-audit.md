# Auditing a fleet

## Memory

The first audit sorted every violation in memory and built one JSON tree. A bound that crosses the
tolerance every second makes five million violations in 60 days.

| Option | Result |
| --- | --- |
| Keep the longest violations | Not built: an auditor cannot conclude anything about an unlisted time |
| Stream in time order | Not built: one boot dated by a wrong system clock would hide all later records |
| **Spill ascending runs to a file, and merge them** | 23 MiB for 60 days, with every violation listed |

A fleet report joins each host's closest failures into 20 periods, which still cover all of them.

## Speed

One core, for each host and day (21 MB), on a loaded machine:

| Version | No violation | A crossing every second |
| --- | --- | --- |
| zlib's CRC-32, and every span bisected | 33 ms | 72 ms |
| libdeflate's CRC-32, and only the ends of a span with one grade | 15 ms | 54 ms |

The two changes were timed together. In the profile without violations, the CRC had been 29% and the
grading 34%. Finding each crossing to the tick, in 30 evaluations, is most of the remainder.

## How far back a contradiction reaches

A host cannot tell when its fault model broke, only when it noticed. The audit doubts everything since
the last fresh quorum's exchanges, which covers a freeze at any time in a holdover, and 30 s more for
an error that grows while the servers still agree. Marking only the last segment would miss a
segment published between a resume and the third reply. Marking the whole boot would turn one pause
into a failed month.

On 200 us round trips, after a step of the oscillator's rate:

| Step, ppm | 5 or 10 | 17 | 20 | 30 | 50 | 200 |
| --- | --- | --- | --- | --- | --- | --- |
| From the first wrong answer to the alarm, s | Never wrong | 14.4 | 10.0 | 5.6 | 3.2 | 1.1 |

## Steps of all servers

Six servers were 3 s ahead for 50 s and then corrected themselves. The audit doubted the last 35 s and passed the rest.

A freeze explains only a step forward. After a step back, either the earlier or the later time is wrong, and no record
says since when. The audit therefore doubts the whole earlier history, across boots, unless the step pairs with an
opposite one. Stopping at the boot was rejected, because a reboot does not change what the servers said. A change of
less than 100 ppm counts as the oscillator's, so that a cooling fault does not fail seven weeks.

`restamp` and `merge` use the same `ContradictionFinder`, so the three commands cannot disagree.

## The default period of a fleet

The union of the hosts' periods failed every healthy host but one, for milliseconds at each end. The intersection would
hide a host that stopped. The audit intersects only the ends that lie within 12 s of the outermost, which covers the
10 s between two writes. It finds them from the first and last 64 KiB of each history, and then audits each host once.

## Copies of one history

Equal machine IDs do not prove a copy: containers on one machine share the ID. Two directories are one history if their
first block in the period is the same, and a host can pass only if it has that block.

## The page

200 real daemons ran for 140 s against scripted servers, ten with each of 16 faults and 40 without. In Chromium, no cell was
clipped at 390 px, where each row becomes a list of labelled values, or on the 59 printed pages. Reading it showed causes beside
the wrong grade, such as "had just started" on a failure of two minutes, so each cause now applies to certain grades only.

The causes, the step check and the system clock's grade cost time: 20 days of one host took 0.52 to 0.62 s instead of 0.49 s, and
1.3 to 1.5 s instead of 1.1 s with a crossing every second, on a loaded machine.

## Speed, and the causes of a long failure

The step check, the causes and the system clock's grade made a fleet's audit 1.3 to 1.9 times as slow as 0.2.0's. No single function had
over 11% of the time. These are CPU times for 200 hosts' day, over those of 0.2.0 in the same minute, on a loaded machine:

| Code | Ratio |
| --- | --- |
| Before | 1.29 to 1.32; once 1.90 |
| Plain loads in place of atomic ones, and one entry for a span that is within the tolerance throughout | 1.16 |
| Also one walk over the clock samples, cached server indexes and inlined decoding | 0.93 |

A failure's causes are the union over its whole length. One second of silence at start-up therefore blamed a server for
a day above the tolerance, and one restart hid both a dead server and the distance of the others. Silence now counts
after 5 s, and a minute above the tolerance with a fresh quorum has its own cause.
