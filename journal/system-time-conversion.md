# Converting system-clock timestamps

## Problem

Packets carry `CLOCK_REALTIME`, which another daemon slews and steps. With the served bound set to
zero, `now()` after `recvmsg` missed the arrival of 999,390 of a million packets to a busy receiver.

## Options

The last was built, and later made stricter (see the end). The figures of the others are calculated.

| Option | Result |
| --- | --- |
| The daemon publishes samples | A new shared format, nothing in holdover, and samples 1 s apart |
| Only the kernel's slew limit | Always right, but 750 us after a 10 ms stall, and 75 ms in the history |
| The daemon's margin for exchanges, 1,000 ppm | Up to 500 us in the history, and blind to a fast slew that reverses |
| **The smaller of the kernel's limit and a margin from the neighboring intervals** | A median half width of 0.36 us live, and 5 to 10 us in the history |

The factor 4 and the floor of 10 ppm were not tuned. A factor of 1 covers one change of frequency in
an interval; the rest is slack for several.

## On a machine whose clock is disturbed

A million loopback packets in each row, on a 2-core virtual machine, with `disturb_system_clock.py`.

| Disturbance, mean gap | Wrong | Refused | p99 half width |
| --- | --- | --- | --- |
| None | 0 | 0 | 0.7 us |
| Steps, 1 s | 0 | 25% | 0.8 us |
| Steps, 0.3 s | 0 | 68% | 0.7 us |
| Steps undone within 1 ms, 0.7 s | 0 | 32% | 0.8 us |
| Slews of up to 10%, 0.3 s | 0 | 0 | 1.3 us |
| Slews of up to 10%, 3 ms | 0 | 0 | 75 us |

## What failed

The history first had only one sample a second. A step that was undone exactly before the next
sample was invisible: `restamp` got 505 of 21,172 times wrong, by up to 12 ms. The daemon already
woke at each step to detect a resume, so it now samples then too. After that, none of 117,081 times
was wrong, and 29% were refused, with a step every 1 to 4 s.

With a slew of up to 10% every 6 s, `restamp` was never wrong but refused 99%. Samples a second
apart cannot locate an event under such a clock; the live converter answered all of those times.

## The neighbors are no proof

Two opposite slews between two samples, as from a servo that follows one outlier, gave a wrong interval with
steady neighbors. No unprivileged interface reports a past slew, and `adjtimex` shows only the current state.

| Option | Result |
| --- | --- |
| The kernel's limit whenever the neighbors differ at all | Not built. An exact cancellation is still wrong. |
| A thread that samples each millisecond | Not built. Up to 75 us, and 1,000 wake-ups a second in the daemon and for each converter. |
| The kernel's limit by default, and the neighbors only with a declared slew (cc1ff84) | A million packets: none wrong or refused; median half width 2.2 us, p99 6.2 us. With 10 ppm declared, 0.34 and 0.73 us, as before. It refused 99% of the history's times, so the documented `restamp` of a capture no longer worked. |
| The kernel's limit within 100 us of a sample; elsewhere the neighbors, with a factor of 104 instead of 4 (release 0.2.0) | Wrong only if the slews cancel within 2%, instead of 50%. A steady clock keeps its width. A declared slew, or the kernel's, covers exact cancellation too. |

The default keeps a sample every 50 us, because the margin is proportional to the spacing.

The converter also polled the step timer once a millisecond and refused for 250 ms, although it accepts timestamps
of 10 s. It now polls in each call, which takes 0.72 us instead of 0.34 us, and refuses for 10 s. The refusals in
the table above predate that. The history now also keeps the kernel's report of a step that its samples miss.

## No inferred limit

The inferred limit of 0.2.0 was wrong by 40 ms under two real opposite slews, and by 725 us under a real chronyd. Its
test had been changed to a cancellation of 97% to let it pass. The rule is deleted, and the test cancels exactly again.
The default is the kernel's limit, as in cc1ff84. What made that unusable was that each call of `restamp` needed an
option; now the daemon records `max_slew_ppm` with its samples.

Prompt conversion is unchanged, because it already used the kernel's limit: a million packets had a median half width
of 2.3 us and a p99 of 4.6 us, and none was wrong or refused.

The daemon's own exchanges had the same fault twice. Their margin was 1,000 ppm, and a step that was undone before the
reply was read made `now()` 379 us wrong. They now use the kernel's limit, or the declared one, and read the kernel's
step notification before the request and after each timestamp.

Three daemons of each kind polled six loopback servers side by side, on a busy machine whose cores did not sleep. Without a
declaration their median half widths were 4.7 to 5.2 us, the same as with 10 ppm, and their time was 0.6 to 0.7 us early
instead of 0.1 us. A wake-up from an idle state takes longer, and costs in proportion.

The limit of 15% covers each of the kernel's two fast mechanisms: 10% through the tick length and 12.5% in the
phase-locked loop. Both at their maximum in one direction would give 22.6%, twice the 11% beyond which the kernel
warns of overflows in its own timekeeping. A mean rate beyond 15% is refused as a step.

## Batches

A single call costs a clock sample and a `poll()`. A batch takes them once. The figures are CPU time on a loaded machine,
for batches of 2,000 ascending times.

| Step | Million a second |
| --- | --- |
| Single calls | 1.1 |
| One sample, the interval's margins computed once, and three `convert_counters()` for each 256 times | 24 |
| The extrapolation's offsets computed once too, and the rest inlined | 30 |
| One pass that combines the three results, in place of three | 31 to 34 |
| The same on a page with an ordinary bound. The benchmark's bound of 1 ns had selected the scalar kernel. | 42 to 64 |
