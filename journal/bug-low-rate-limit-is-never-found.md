# A silent limit below 0.5 requests a second was never found

**Partly fixed.** No answer is wrong.

A model developer simulated servers that drop requests above an average rate, which counts dropped requests too and decays in 20 s. With a limit of 0.3 requests a second,
the host got no further reply, and had no time.

## Cause

The longest pause was 16.5 s. The average needs 28 s to decay from one request a second to that limit.

## Fix

The first cycle of pauses in each silence also has pauses of 32 and 64 intervals. In simulation, limits down to 0.25 requests a second are found within 9 minutes, and down to 0.1 within 17.
Such a server then answers only every 17 to 65 s on average, so the host is mostly in holdover.

## Cost

| Longest wait for a quorum's requests after outages of up to 20,000 s, simulated | 1 server | 3 servers | 6 servers |
| --- | --- | --- | --- |
| Before | 16 s | 16 s | 16 s |
| After | 63 s | 16 s | 10 s |
| With long pauses in every cycle (rejected) | 63 s | 62 s | 32 s |

## Open

Holdover ends before the first long pause. With a limit of 0.3 from a cold start, the real daemon answered after about 390 s. With default settings, it then had no time for about 40 of the next 145 s.
Earlier long pauses would overlap between servers, and delay the answers after ordinary outages.
The long pauses are not repeated, so the limit stays unknown if the network loses the requests that follow them.

Test: `PollingTest.LowAverageLimitOfEveryServerIsFound`, whose last check is an expected failure.
