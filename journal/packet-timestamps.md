# Packet timestamps

## Problem

Any latency between a timestamp and the wire is part of the measured round trip. It widens the
bound, and its asymmetric part is offset error. Kernel timestamps remove most of it, but they are
`CLOCK_REALTIME`, which another daemon steps and slews. One timestamp converted in the wrong
direction makes an honest server's interval exclude true time.

## What each source of timestamps gains

1,000 exchanges of each kind, alternating, 3 ms apart, with `curlew-server --local` on loopback of a
busy 32-core VM. Both ends read one clock, so the true offset is zero.

| Timestamps | Round trip p50, p99 (us) | Offset error p50, p99 (us) |
| --- | --- | --- |
| Client in user space | 49.1, 288 | 4.8, 119 |
| Client in the kernel | 9.5, 40.9 | 2.0, 15.0 |
| The same, and interleaved mode | 3.0, 6.1 | 1.0, 2.3 |

## Conversion to the counter

The first three options were rejected by calculation and not built.

| Option | Result |
| --- | --- |
| Extrapolate from one pair of clock readings | A step between the pair and the packet becomes an error of the same size. |
| The same, widened by the kernel's largest slew (10%) | Still wrong under a step, and a 100 us wake-up always costs 10 us. |
| Interpolate between two pairs, and fall back if they disagree | Needs a threshold, and a step below it can violate causality. |
| Extrapolate from both pairs and take the conservative result (chosen) | No threshold. An adjustment in one direction moves the two results to opposite sides of the packet. |

With a steady clock, the chosen range extends less than 100 ns from the event in a 200 us exchange.
It held the event in all of 500,000 random steps (1 ns to 3 years) and slews (up to 10%). Two
opposite steps or slews within one exchange defeat it alone; `system-time-conversion.md` has what covers those.

## Interleaved mode

An interleaved reply completes the previous exchange, which delays every measurement by one poll. A
rebooted host cannot wait, so the first two replies are basic and are used at once. The third would
describe the second exchange again; it is not reported, so that no exchange has double weight. After
a lost reply the client asks for a basic one, because completing the exchange from before an outage
would give an old measurement when a new one is most needed.

The first server rounded a receive timestamp up and then set its "stored" bit, which moved some
timestamps by 1 ns. The test with loss and reordering found it. The server now clears the bit first.

## Eras

Choosing the era nearest to the system clock fails on a host without a real-time clock. Choosing the
one nearest to the build date makes builds differ. A fixed window of 1970 to 2106 needs no state,
decodes a server that serves 1986 as 1986, and keeps every time below 2^62 ns.

## Cost

An exchange through both state machines takes 26 to 51 ns without I/O, depending on the machine's
load, and 0.8 to 1.4 us with AES-CMAC
(`ntp_exchange_benchmark`).
