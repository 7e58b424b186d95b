# Emulating a 20 us link for an unmodified chronyd

## Problem

chronyd takes kernel timestamps and cannot read the bench's envelope. A sleeping relay wakes tens of
microseconds late at best, and a reply that is late by that much looks like path asymmetry.

## Options

| Option | Outcome |
| --- | --- |
| Busy-poll and send each reply at its exact time | Not built. Three daemons with six servers would keep 18 threads spinning, or share one and delay each other, and every preemption would still be an error. |
| Sleep, and move the transmit timestamp forward by the lateness | Chosen. Lateness becomes server residence time, which NTP subtracts. |

The remaining error is the time from the relay's last clock read to the receiver's kernel timestamp.
Sending a discarded datagram first shortens it, because the send path is then in the caches. Median
and largest error in microseconds, with 9 quiet hosts for 30 s after 60 s of warmup, both variants
running at once on a fully loaded machine:

| Variant | curlew | chrony | chrony-tuned |
| --- | --- | --- | --- |
| No discarded datagram | 1.45 / 3.07 | 2.23 / 4.01 | 1.93 / 3.50 |
| With it | 0.96 / 2.34 | 1.55 / 2.70 | 1.73 / 2.55 |

In a storm-short run with replies up to 0.6 s late, Curlew's largest error was 4.9 us.

## Fairness

- **Warmup.** A virtual-time warmup would give only Curlew a 6-hour baseline, so all start cold.
- **Restarts.** A killed `chronyd -x` loses its correction, which a deployed chronyd leaves in the
  system clock. Curlew would see no reboot on the machine's own counter. Both effects favour Curlew,
  so a restart is a gap in polling for all, and chrony's last report is extrapolated through it.
- **Lockstep.** The hold becomes residence time. At first a placeholder took the request's position in the
  burst, and the path's next request got that wait, for fear that chronyd would discard replies that its next
  poll overtakes. That was a wrong guess, and it hid the hold from Curlew; see [faster polls](faster-polls.md).
- **Probes.** With 32 chronyc queries on one thread, probes on a loaded machine were up to 13 s late
  and the runs were invalid. Each host now has its own thread.
