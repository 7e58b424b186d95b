# Which server saved state belongs to

## Problem

Path state followed the configured name. When an honest server took a liar's name, the liar's floors made it a third
liar, and answers were 370 us outside the bound.

## Choice

State follows the address in use. Addresses resolve after the host has started, so:

| Option | Result |
| --- | --- |
| Wait for all lookups | Not built: one dead name would delay every start |
| Follow the identity that shares votes | Not built: it changes when an alias resolves, and stays when a name fails over |
| **Assign by name, and correct before a server's first exchange** | No uncovered answer when names are exchanged |

The correction saves the estimator and restores it into a new one, so a restart, a reload and a new address share one
code path.

The first version was still 339 us outside the bound for 7 s when six servers became three. Two of the three
provisional paths were the liars', and only one liar was tolerated. Provisional state is safe only under at least the
liar count with which it was learned, so the calibration stores that count.

## `max_error`

Taking the smaller of `max_error` and the advertised error would discard a server's only way to report holdover.
Subtracting the lowest advertised value fails for a host that starts during the holdover. The host therefore waits
for a sign of health: a value that falls, or one that never changes.
