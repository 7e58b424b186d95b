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

## What remains

- A correction of at most f servers keeps the bound, so a third liar's effect can outlast its removal. The
  3-minute liar window covers that.
- A new bound starts with rate limits of 500 ppm. At a half-width of 520 us, that cost 0.18 s of answers.
