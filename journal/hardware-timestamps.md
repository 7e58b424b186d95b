# Hardware timestamps

## Problem

The host's own latency stays in every bound. A NIC's timestamps exclude it, but they are on the NIC's clock, which ptp4l
steers and steps. The kernel reports neither, and no NIC with a clock was available.

## From the NIC's clock to the counter

The rejected options were calculated, not built.

| Option | Result |
| --- | --- |
| A line through readings a second apart, as chrony fits | It needs a free-running clock, and its error is no bound. |
| The driver's `max_adj` as the limit on slews | Up to 100%, which leaves nothing of the gain. It would still miss an undone step. |
| A reading before and after each exchange, extrapolated from both, with 1% of the time to the nearer one | Built first. It is wrong if a steady frequency error and an opposite step share an exchange, because then only the farther reading is valid. |
| **The same, with at least 0.1% of the time to the farther reading, and a clock that was within 0.1% beforehand** | About 0.5 us of margin for a round trip of 500 us. |

Two opposite steps in one exchange cannot be detected, so listing an interface declares that they do not happen. The limit
of 100 ms on an exchange keeps a pause of the daemon from stretching that assumption. The check beforehand catches a servo
that slews at its maximum and reverses.

`PTP_SYS_OFFSET_PRECISE` is not used, because it gives no limit on its error. The other two calls bracket the read with the
system clock, and that bracket is converted like a packet's software timestamp.

## Bonds and late timestamps

The member that a bond will use is unknown before the send, so every listed clock is read. Each timestamp names its
interface, which selects the readings. A change of member thus loses no exchange.

A transmit timestamp can come after the reply. Holding the reply would need a timer for each socket in the event loop.
The transport instead waits up to 1 ms, and not again for 100 ms after a timeout. Replies that wait meanwhile keep their timestamps.

## The set-up step

`PrivateDevices` hides `/dev/ptp*`, so the unit has a closed device policy with read access to those devices instead. Its exposure
in `systemd-analyze security` is 1.7. A udev rule would have changed the group of every clock on every host; `enable-nic` changes
only the listed ones. The unit was verified offline, and has not run under systemd.

## The mock

`tests/system/nic_mock` is preloaded. Packets cross loopback, the kernel's timestamp counts as the time on the wire, and the mock
moves the software timestamps outward by 100 us. It asks the kernel for a second, real message in the error queue and presents that
as the hardware timestamp, so that wake-ups are real. Debian's chronyd 4.3 reports hardware timestamps in both directions from it.

With all faults and no tolerated liar, a run of 300 s had 12,166 exchanges, 56% with a hardware transmit timestamp and 63% with a
receive one. None of 7.6 billion answers excluded true time, and there was no contradiction. Planted faults in the test of 3 s:

| Planted fault | Runs that failed |
| --- | --- |
| Only the start of a read's bracket counts | 2 of 2 |
| Timestamps use the first NIC's readings | 2 of 2 |
| Extrapolation from the later reading only | 1 of 2; few steps fall into an exchange in 3 s |
