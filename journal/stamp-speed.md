# The cost of a stamp

All figures are from `benchmarks/stamps` or variants of its loop, on a 32-core EPYC (Zen 5) virtual
machine that was running other work.

## Single reads

The roofline is `lfence; rdtsc`, 20 to 21 ns. The next `lfence` waits for everything that depends on
the counter, so a read costs that plus the latency of its arithmetic: about 17 cycles, 8 of them in
the two dependent multiplications of the quadratic bound.

| Variant | Times the ordered read, two runs |
| --- | --- |
| First version: widen the interval to hold the time, then check for 1 ms | 1.31, 1.32 |
| Check first, and widen only if the check fails (chosen) | 1.26, 1.28 |
| The same with a trailing `lfence` instead of a dependent address | 1.64, 1.68 |
| No 1 ms check in the reader | 1.23, 1.25 |
| No check and no quadratic term | 1.15, 1.16 |

The check stays because it holds for any page contents. The quadratic term stays because a linear
bound that covers a 108 s holdover grows at 7.4 ppm from the start instead of 2.

- Subtracting the segment's start from the low half of the counter, in parallel with the shift of
  the high half, gained 0.03 in isolation. In the real reader it gave 1.28 to 1.31 against 1.27 to
  1.30 over six alternating runs, and was reverted.
- `curlew_now` cost 1.7 to 2.8 ns more than the inline read. Moving its slow path out of line and
  keeping the compiler from packing the fields into a vector, done together, left 0.5 to 1.1 ns.
- `Clock::read` fell from 54 to 35 ns when its `Reading` was built in place instead of copied.

## Batches

Slopes have 46 fraction bits and segments span under 2^46 ticks, so each product is one 52-bit
multiply-add. The same value is one 64-bit multiplication in scalar code and four 26-bit ones in AVX2.

| Kernel | Nanoseconds per stamp, range of medians |
| --- | --- |
| Scalar | 2.5 to 3.8 |
| AVX2 | 2.1 to 2.8 |
| AVX-512, constants broadcast inside the loop | 0.70 to 1.41 |
| AVX-512, constants hoisted | 0.46 to 0.84 |

Eight stamps take about 25 vector operations, or 0.25 ns a stamp on four vector pipes. With capture,
the limit is the unordered `rdtsc`: 12.3 ns alone, and 12.7 ns with conversion.

## AVX2

An idle Zen 3 machine, which has no AVX-512, missed the 1 ns target. The integer kernel needed 16
multiplications among about 70 vector operations for four stamps.

Fused multiply-add gives an upper limit of each product, with an error of about 2^-13 ns in a
segment's first seconds. Its integer part is exact unless the fraction is below that error, and the
scalar kernel then converts that vector. Without the part of the error that grows with the ticks,
`EveryBatchKernelRoundsLikeSingleConversion` fails, while the older test of equality still passed.

| Kernel, nanoseconds per stamp | Zen 3, idle | Zen 5, loaded | AVX-512 on Zen 5 |
| --- | --- | --- | --- |
| 26-bit integer multiplications | 2.22 | 2.1 to 2.8 | 0.46 to 0.84 |
| Floating point, with the 1 ms check on every vector | | 1.13 | 0.43 |
| The check once for each 2^30 ticks, at both ends (chosen) | 0.93 | 0.84 | 0.36 |

## Single reads on Zen 3

There a read ties with `clock_gettime`, at 27.1 ns. The guess was that the loads after `rdtsc` delay
the arithmetic. It was wrong: every variant was slower. Medians of three idle runs, each within 0.3 ns:

| Variant | Nanoseconds |
| --- | --- |
| `lfence; rdtsc` alone | 21.4 |
| The reader (kept) | 26.9 |
| Load the segment's start before `lfence` | 27.5 |
| Load it between `lfence` and `rdtsc` | 28.0 |
| The same, subtracting it from the counter's low half | 27.7 |
| Load the page's head after `lfence` too | 29.5 |
| `rdtscp` | 27.7 |

## The 3% that release 0.2.0 added

0.2.0 added the check for a dead writer and the record of the thread's last read. One process loaded each variant's
library and called `curlew_now` in 3,000 alternating rounds of 10,000 calls. The figures are medians of the ratio to
0.1.0 within a round, which repeat within 0.01 on a loaded machine.

| Variant | Over 0.1.0 |
| --- | --- |
| 0.2.0 | 1.036 |
| Without the stamp's record; the page's record; the writer's check (none is an option) | 1.016; 1.020; 1.023 |
| A local stamp, in place of reloading the caller's | 1.036 |
| Two to four saved registers instead of six, by various means | 1.029 to 1.047 |
| The page's record between `rdtsc` and the first use of its result | 1.024 |
| **That, a local stamp, and the validation before the last two multiplications** | 1.001 to 1.008 |
| That, and the segment's start subtracted from the counter's low half | 0.989 to 0.996 |

The guess that the saved registers were the cost was wrong. The next `lfence` waits for each instruction that retires
after the last multiplication, so the gain comes from moving work before it. The inline `Clock::now` went from 1.015 to
0.998. The last variant needs a counter type with two halves in the public headers, and an earlier trial of it lost.
