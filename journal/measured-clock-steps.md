# A system time converts only if every step was measured

## Problem

[A step of the system clock that was undone between two samples](bug-restamp-converts-unsampled-step.md) gave a packet the bounded time of another instant, with exit code 0.
Two earlier attempts gave up, because the kernel's report seemed to be the same for harmless events.

It is not. `timerfd_clock_was_set` fires only if `CLOCK_REALTIME` minus `CLOCK_MONOTONIC` has changed, which the TAI offset does not do, and it counts each step in the timer's `ticks`.
The samples have that difference too, and no slew changes it. This comes from a review of the kernel's source: no test may set the clock.

**Invariant:** the samples measure a step only if it is the only one between two of them. After any other, the clock may have shown any time, so no system time converts.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Where the count goes | A new field | Not built: after a rollback, 0.6.0 could not read the blocks. |
| | **A third equal sample** | Every release reads it. |
| A stop, in which nothing counts | Refuse only a small change of the difference | Not built: `date -s` back to a saved time leaves a change of any size. |
| | **Refuse any change** | Another time namespace is exempt if the counter sides with the system clock. |
| Histories up to 0.6.0, which have no count | **A report without a change means two steps** | So does a report after a restart with a change of under 100 ms, as before. |

A first version took a repeated block with one sample for a report, as 0.6.0 did after a restart. A model tester showed that with one kill. A report now needs both samples in one block.

## Cost

Setting the clock while the service is stopped costs every system time of that boot, and of the others without `--boot-id`. So can a suspend in a stop. The format is unchanged.

## What remains

These have the records of a clock that was never set:

- Two exactly opposite calls of `ADJ_SETOFFSET` during a stop.
- A step before the daemon's first start in a boot, or after its last record. Refusing that would refuse every history.

In a history up to 0.6.0, two steps between two samples that do not cancel look like one.

`test_first_packet_converts_only_if_every_step_was_measured` has each case, and `test_stored_timer_reports_an_undone_step_in_a_downtime` the daemon's part.
