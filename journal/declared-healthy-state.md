# A declared healthy state for `max_error`

## Problem

Release 0.5.0 [learned](server-error-limit.md) which root distance is healthy, from falls, peaks and the usual age of the reference
timestamp. It saved that evidence, and merged it across addresses, restarts and upgrades: 419 lines. A healthy standby, a restarted
chronyd and a server that enters holdover can send the same sequence of headers, so each rule cost either a right answer or the bound.

## Choice

**A server's error depends only on its current reply and the configuration.** It is `max_error`, plus the excess of the advertised
root distance over the declared one, while the stratum and the reference's age are as declared. Otherwise the server is silent. That
takes 123 lines with its messages, and 64 more to read the keys. `RandomHeaderTest` checks it across restarts, reboots and failovers.

| Question | Choice | Rejected, by reasoning |
| --- | --- | --- |
| A server outside its healthy state | Silent | Its advertised error: an orphan advertises zero. |
| A `max_error` above the advertised error | `max_error` | The smaller, as in 0.5.0: the operator may know that the server understates its error. |
| An appliance that changes only its reference ID | The optional `healthy_reference_id`, which the survey proposes at stratum 1 | No key: 0.5.0 saw that holdover. A required one: above stratum 1 it names an upstream server, which may change. |
| The proposed root distance | The lowest that preceded an update | The highest seen, which may be the end of a holdover. Too low a value only widens the bound. |
| Replies before the survey's first update | Ignored, so a proposal needs two updates | Using them: a survey that saw a one-hour holdover end proposed its 55 ms and an age of two hours as healthy. |
| A server on its own clock | No proposal at any stratum | An exception for labs at stratum 1: chronyd's fallback `local stratum 1` then became the healthy state. |

Each entry with `max_error` needs three more keys, and a host whose servers all lose their references has no time, where 0.5.0 widened
the bound at 15 ppm. In return, the first reply counts with `max_error`: 0.5.0 waited 2.1 s for a constant root distance, and two updates for NTPsec.

It closes [failover-inherits-baseline](bug-failover-inherits-baseline.md) and [chronyd-restart-loses-max-error](bug-chronyd-restart-loses-max-error.md).
[A holdover with a healthy header](bug-hidden-server-holdover.md) is a limit.

An independent test ran chronyd with reference clocks and with upstream servers. Six with proposed keys kept `max_error` for 210 s, were
silent 12 to 47 s after they lost their references, and recovered. One that lengthened its polls from 1 s exceeded its proposed age after
45 s, and was then silent for part of each poll. A survey cannot see `maxpoll`, so above stratum 1 it states that assumption.
