# Causal bound

## Problem

The bound must hold true time and rate on every host with two of six servers lying. The prototype
let learned floors feed one shared bound and rate, and lost coverage in 1 of 200 random scenarios.

## Choices

**Two layers.** The causal layer is sound by induction and reads nothing from the compensated layer
([delay-floors.md](delay-floors.md)). A wrong floor can therefore raise no false alarm and cannot
outlive the detour. A causal bound of up to 750 us is served unchanged, so a quiet fleet depends on
no assumption about paths.

**Rate from the history of voted bounds.** The first version voted on one rate interval for each
server. Slopes between voted bounds need no second vote and no expiry, and reach the theoretical
limit: `RateLimitsReachTheoreticalMinimum` finds them within 0.5 ppm of 8.1 ppm.

**No rate limits across a reboot.** A saved rate from a cloned disk, or from before a new kernel
calibration of the counter, would give wrong answers until it was contradicted. Starting at 500 ppm
costs little: with it, `restart.toml` at 1,000 hosts answered 99.9999% of probes.

**Acquisition quorum.** Three versions:

| Rule for the first bound | With three liars |
| --- | --- |
| f + 1 servers | Follows the liars whenever they answer first |
| n - f servers overlap the hull | Two liars and two honest servers give a hull that spans both, which the third liar narrows: a wrong answer 18 s after the alarm |
| n - f servers share a point (chosen) | No bound in 5,000 replies in random order |

**Normalized limits.** Storing each limit minus the integral of the rate limit makes the best limit
a running minimum, and keeps all times in 64-bit integers, so a server that is decades wrong needs
no special case.

## What keeps the bound from being tighter

| Part, on `quiet.toml` | Site a | Site c |
| --- | --- | --- |
| One-way delay to the third-nearest server | 180 us | 260 us |
| Root distance | 15 us | 15 us |
| Rate limits, for each second since the best sample | 9 us | 11 us |

Site a measures about 200 us, and the fleet's p99 of 307 us is site c. Nine tenths is the price of
tolerating two liars with two nearby servers. On `six-local.toml` the p99 is 46 us, of which 20 us
is delay and 15 us is NTP's resolution of root distance.

## Speed

Both layers take 103 ns for each exchange, updates included, and 120 ns during a detour (six
servers, one update a second, best of 20 or more runs of 48,000 exchanges, without link-time
optimization). A branch-free update of the causal limits, a reciprocal in place of two divisions and
inline hints together also measured 103 ns, and were dropped. Six servers take 13 KB.

The second design of the floors takes 181 ns and 221 ns in `benchmarks/bound`, on a machine with more
runnable threads than cores. The profile is flat: no function has more than 13%.

## The liar window

Two pairs of liars that took turns for 3 s each left answers wrong for 29 s: each server's lying
limit was its tightest, and stayed until the rate limits overtook it. A shorter window would not
help unless it were under 3 s, and the rare fast packets of a full TCP queue need minutes (96.5%
against 60.6% without them). So the window stays at 3 minutes, and a limit is dropped earlier when
an exchange that is about as fast shows that the server has moved. If more than f servers do that
within 30 s, the vote ignores the previous bound. Clearing the rate history too was tried: it hid an
oscillator that had left its envelope. "About as fast" is within 20 us of the fastest: with a quarter of
the round trip more, 4 of 4,000 swarm scenarios had a bound wider than its honest servers allowed.
