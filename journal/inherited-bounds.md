# What a reload or a restart may inherit

## Problem

Each bound is narrowed by its predecessor, and a reload or a restart in the same boot continues from the
saved one. Three sequences made that wrong. The first two were found with real daemons, on 1 ms round trips.

| Sequence | Error | Coverage afterwards |
| --- | --- | --- |
| Round trips disprove all declarations, a detour lengthens them, and the daemon reloads or restarts | 740 us | 12% |
| The operator corrects a mistake: three servers with two liars become six, three liars are replaced, or a false `min_delay` or `max_error` is removed | 395 us | 36 to 54% |
| The host detects a freeze of 500 us, crashes before its next save, and restarts without servers | 500 us | The first answer is wrong |

## Options

| Question | Choice | Rejected |
| --- | --- | --- |
| How long a disproof lasts | Until the declaration changes, in the calibration, by name or address | The life of one estimator, which any reload or new address ends |
| When to discard the bound | More tolerated liars, a wider envelope, or more than f servers removed or less tightly declared | At each change. Replacing one server during a detour would then cost every answer until the detour ends. |
| The old page's answers | End at the first new estimate, or after 1.5 s | End at once, which is a gap in each such reload |
| A saved bound that the page contradicts | Discarded at the start | An early save after a contradiction, which does not help with an old disk |

The rejected options were reasoned about, not built. Each of the three changes has tests in
`tests/host/withdrawn_bound_test.cpp` that failed before it. With them, the check's hosts have 100% coverage.

## Corrections in steps, and without the calibration

The independent check then found answers 300 us outside the bound after two more corrections.

| Sequence | Choice | Rejected |
| --- | --- | --- |
| Six false declarations are removed two at a time | Each removal acquires the bound again, with no deadline for the old answers, except behind a detour | Counting the changes of the last 3 minutes. A slower operator defeats it, and the count must survive restarts. |
| The corrected daemon starts with an empty or old state directory, and keeps the narrow page | The page's settings are in a file beside it | Withdrawing every page without a calibration, which costs holdover after each disk fault and misses an old disk |

## Why a disproof does not expire

A liar can disprove a true declaration by overstating its residence time, and successive liars can do that to every
path. The host then serves the undeclared width, with an alarm, until the operator edits the declarations.

The same timestamps come from an honest server whose path was briefly faster than declared. That path can later keep
its fast direction and gain delay in the other, which no round trip reveals. Each way back fails in that case:

| Way back | Why it is not sound |
| --- | --- |
| After a time without short round trips | A detour can last longer. This is the first row above: 740 us, 12% coverage. |
| Lower the declaration by the observed deficit | The deficit of the sum does not limit that of one direction. |
| Once the other paths' bound confirms both directions | It confirms only the present route. The fast direction can return. |
| For at most f paths | They use up the tolerance that real liars need. |
| Ignore the residence time, which only the server knows | A declaration that is false by less than it is then never disproved. |

One case is decidable. A residence time longer than the whole exchange, as when a server steps between its two
timestamps, fits no path. It is now taken as zero for this check.

## Failures on the way

- The daemon reported its addresses only with a reply. After a correction, a kill and a deleted page, it published
  the saved bound until then: 2 of 32 hosts in 4 minutes of mixed faults. It now reports them before any timer.
- A version 1 calibration has no addresses, so every server looked replaced. An upgrade then widened a 25 us
  bound to 297 us. Without that mistake, a restored rate still counted as a restored bound, which replaced a
  narrower page.

## What remains

- A correction of at most f servers now widens the bound instead; see [that entry](bug-correction-keeps-or-drops-bound.md).
- A new bound starts with rate limits of 500 ppm. At a half-width of 520 us, that cost 0.18 s of answers.
