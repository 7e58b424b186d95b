# What `max_error` replaces

Release 0.6.0 replaced this design with [a declared healthy state](declared-healthy-state.md).

## Problem

`max_error` replaces the root distance of a healthy server, and the host took any fall of that distance as the
sign of health. Three cases went wrong.

| Case | Effect |
| --- | --- |
| A reply with the header's rounded value, followed by one with the fine value | Real chronyd servers in holdover, 300 us ahead, counted as healthy |
| An orphan server advertises zero | Zero became the healthy level, also in the calibration |
| NTPsec adds 15 us for each second between updates | With updates every 16 s, the error used swung by 225 us |

## Choices

Values are compared only within one resolution, and only in the order of the server's timestamps. A server that
names its own clock, or moves to a higher stratum with a distance near zero, is in holdover from its last error.

| The growth between updates that is free | Why |
| --- | --- |
| Up to the highest value before an update | Rejected: one holdover would become the norm |
| For the shortest time between updates | Rejected: one lost reply shortens the next measured interval |
| **Up to the lowest of the last four peaks, from the second on, and at most 1 ms** | It takes four holdovers without a regular update between them to raise it |

A server whose root distance is constant between updates has no regular peaks, so [its growth is not free](bug-third-holdover-keeps-max-error.md).

A constant root distance is no sign of health by itself: a server that is first seen in holdover has one too, for 15 s if it
grows at 1 ppm in steps of 15.26 us. With 400 us advertised and `max_error = "5us"`, 5 us was used after 2.1 s. The reference
timestamp shows that holdover in the first reply, so its age beyond 128 s now costs 15 ppm, up to the advertised value. The limit
is twice the 64 s at which ntpd polls a reference clock and chronyd renews a `local` reference. A healthy server whose
reference timestamp is older loses its `max_error`, which only widens the bound.

The rejected options were reasoned about, not built. The peaks are not saved, so a restarted daemon pays for the
growth until it has seen two updates.
