# The survey declares a constant queue as distance

**Closed in 0.6.0.** With `--circuit-length`, a proposal is at most the time that light needs, which holds behind any queue. Any other is labelled as an assumption.

**Found by** the model tester of cluster records. Requests to four of six servers waited a constant 150 us during a survey,
which proposed 316 us for a path of 228 us. When the replies waited instead, proved answers were up to 75 us outside
their bound for 57.6 s of 60 s, without an alarm.

**Cause.** The survey took each direction's recurring minimum for distance. A constant queue recurs as well as a cable does.

**Fix.** The observable part is the difference between the two directions. Both now get the smaller delay, which holds
behind any queue in one direction of a symmetric route, and also if a server is wrong during the survey.
`--trust-asymmetry` gives the earlier proposal to an operator who knows the circuit.

A path without a proposal also repeated its configured delays as "Unchanged" when the survey's own packets were faster.
It now gets zero. Lowering the value to the measured one was rejected: that one may include the queue, and a changed
value ends the daemon's disproof.

**Cost.** On a really asymmetric route, the difference between the directions stays in the bound by default: a route of
400 and 180 us gets about 155 us for both, in place of 360 and 155 us.

**Tests.** `ConstantQueueInOneDirectionIsNotDeclared` and `RefusedPathLosesConfiguredDelaysThatThePacketsDisprove` in
`tests/survey/survey_report_test.cpp`.

## What no survey can see

| | Cable, each way | Queue, each way | Each packet takes | A declaration of 297 us is |
| --- | --- | --- | --- | --- |
| World A | 330 us | None | 330 us | True |
| World B | 180 us | 150 us | 330 us | False |

All four timestamps of every exchange are equal in both, so a survey prints the same file. One that is right in B for
every queue declares nothing in A. A shorter route that is down during the survey is world B too.

The daemon disproves the declaration at the first round trip below 594 us, or suspects it when one direction is faster than
declared by more than the bound. In between, [it cannot](bug-small-false-declaration.md).
`ConstantQueuesInBothDirectionsAreNotDeclared` is the expected failure.
