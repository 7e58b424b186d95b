# Merging captures

## Problem

A team replays packets, and had only one `restamp` for each capture followed by `mergecap`, which loses the host and
the interval. The target is twice the speed of `mergecap` on 100 files of 10^7 packets in all, in bounded memory.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| The engine | A capture is one more input of the stamp merge, with the packet as the event's text. It inherits slices, `uncertain`, the external sort and the threads. | A heap of files: simpler, but serial, and a second definition of `uncertain`. |
| The parser | Curlew's own, fuzzed | libpcap hides the resolution, and rejects interfaces that differ. Wireshark's libwiretap is GPL and has no stable interface. |
| The interval | A comment on each packet, about 100 bytes | A binary custom option is smaller, but needs an enterprise number, and tshark shows it only as bytes. |
| The history | `history` beside the capture, or `--state-dir` | A search of parent directories could silently use another host's. |
| Its memory | Two windows for each host, each of 4 days divided by the number of hosts | The capture's whole range, which a pipe does not reveal in advance. |
| A packet without a bounded time | Placed by the system clock's error at the end of the gap | The stamp files' rule, its predecessor's time, puts leading packets in 1970 and a whole gap at one instant. The last known error can place it after the packets that follow the gap. |

## Steps

`benchmarks/captures` on a machine with a load average of 15 to 25, so the figures are noisy. `mergecap` 4.0 took 6.3
to 12.7 s on one core, and 9 to 13 s to a file.

| Change | Effect |
| --- | --- |
| First version | 4.4 s on one core against 6.3 s; 1.4 s on all cores. Conversion was 58% of the profile. |
| A cursor keeps the sample interval and the segment between packets | Conversion is 15% of the profile. |
| With that, prefetching and `memcpy` for the payload (not measured apart) | 3.1 to 3.5 s on one core against 10.2 to 12.7 s |
| Start the output's writeback every 16 MiB | To a synced file, from 4.7 to 8.6 s down to 2.9 to 4.6 s |

The rest is copying: a payload moves five times between the two system calls. To a file, the single writer limits the rate.

## The history between distant rows

`restamp` kept all the history between its lowest and highest value: 1 GiB for two rows 60 days apart. Keeping only
the blocks near a value fails on a row every minute. It now keeps at most 192 MiB, and past that converts one part of
the range at a time, reading the history again for each.

| Input over 60 days | Seconds | MiB |
| --- | --- | --- |
| Two counters; two system times | 1.6; 1.1 | 203; 245 |
| 3 x 10^6 counters; system times | 3.3; 4.2 | 217; 279 |

## An index in place of passes

The passes made 10^7 counters over 60 days take 6.7 s instead of 0.2.0's 1.9 s. They read the whole history six times,
rewrote the file of answers each time, and then fetched each answer with one system call.

Now one pass, concurrent with the parsing of the input, notes the values that each MiB of history affects. Each batch of
2^20 rows loads only its parts, twelve at a time. `merge` uses the same index; it had read the whole history for each window.
Keeping the spans in a temporary file was rejected, because the clock samples would still grow with the history.

| 10^7 rows over 60 days; one run each on four loaded cores | 0.2.0: CPU seconds, MiB | Passes | Index |
| --- | --- | --- | --- |
| Ascending counters | 5.0, 871 | 31.3 | 4.9, 157 |
| Ascending system times | 9.6, 1,034 | | 8.6, 181 |
| Counters in random order | 35.0, 869 | | 22.4, 166 |

The first two outputs equal those of the earlier code. A block's range includes the downtime before it. Without that,
an input with a narrow range missed a step of the system clock during the downtime, and converted an ambiguous time.
