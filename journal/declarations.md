# Declarations that become false

## Problem

Four of six paths changed from 700/700 us to 100/1320 us, with 680 us declared each way. The round trip
stayed, so its check saw nothing. The host raised a contradiction, acquired again on the same
declarations, and served an error of 131 us with a bound of 45 us. The audit graded that as proved.

## Choices

The check moved from the estimator to `DeclarationMonitor` in the timekeeper, which the daemon, the
simulator and the replay share. It sees each exchange before the estimator does.

| Question | Choice | Rejected, by reasoning |
| --- | --- | --- |
| One direction is faster than the proved bound allows | The declaration is *suspect*, and can return | A permanent disproof. A server that lies by less than its delay looks the same, so successive liars would cost a fleet all its declarations. Also doing nothing for up to f paths, which uses up the tolerance for real liars. |
| What restores it | All servers agree, within 200 us, and the path's limits are within 60 us of its lowest round trip | A time without conflict. Once the declarations are ignored, the bound is too wide to show any conflict, and the false ones would return. |
| Which are suspect after a contradiction | All | Only paths that stepped. That needs a second rule for when none did, and the near servers restore the others within a minute. |
| A freeze of seconds | Keeps them, because no delay explains it | Suspecting them. A host without a near server could never restore them. |

The 60 us condition came from a failing test: 5 s after an acquisition, the rate's uncertainty widened one
path's limits by 450 us, and they overlapped the near servers' although its split was false by 280 us.

On the case above, no answer is wrong; the bound becomes 770 us. With `--declare 0.94 --hosts 24`, the share with a
bound within 50 us changed by at most 0.02 points on `storm`, `storm-realistic`, `slow-liars`, `reroute-colluders`
and `lockstep`. In a declared swarm of 600 (seed 5), the mean share within 50 us went from 76.39% to 76.30%, and
coverage stayed at 100%.

## Dating a disproof

A route that gets shorter disproves a declaration that was true until then. The host cannot tell that from a drained queue, so
the audit [does not date a disproof](bug-audit-passes-unreviewed-drain.md).

## What remains

- A split that becomes false by less than the bound, or over minutes, is not detected.
- A shorter route [contradicts earlier answers that were right](bug-audit-contradicts-shorter-route.md).

[The first has no fix](bug-small-false-declaration.md). Two later fixes changed [what restores a declaration](bug-false-declarations-restored.md)
and [what disproves one](bug-overstated-residence-time.md).
