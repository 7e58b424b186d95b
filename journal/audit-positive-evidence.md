# The audit needs positive evidence

## Problem

A model tester of 0.6.0 found a dozen ways to make the audit pass wrong answers although a record showed the fault. Each was a rule that ignored evidence (a wide interval, a refusal,
a later use, damaged blocks), or that excused a step by default (configured addresses, the date, an opposite step).

**Invariant:** evidence against an answer counts everywhere, and evidence for it must be positive.

`FleetModelTest` draws fleets of 2 to 4 real `Host`s with steps, refusals, reboots, outages, detours, freezes, slow polls, partitions, replaced servers, false declarations, damage, expiry and backups.
Its oracle uses only the ground truth: a wrong answer must fail if one boot of any host has present records of its error and of a later one. It also fails if half of the right answers do.
A second variant adds local faults: a host that keeps replaced servers, and system clocks that are corrected after a boot. Both also fail on a step in a steady fleet.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Wide intervals | Treat them as answers | Not built: a 4 ms interval overlaps both sides of a 2 ms step, which 0.6.0 found. |
| | **A second, provisional log between two answers** | The next answer measures the sum as before. Without one, the provisional steps count. |
| A refused jump | A new history field | Not built: it would not help the histories of 0.5.0 and 0.6.0, and would make a rollback harder. |
| | **Read the size from the alarm's message** | It is exact to the nanosecond. `StepEvidenceTest` fails if the message changes. |
| A witness | **Votes that both hosts accepted, and 15 s or five polls after the step** | A verdict lags a silent server by that much. The verdicts were already recorded. |
| Pairs of steps | One sequence for the fleet | Not built: a lone host would still pair across its reboot. |
| | **Pair only in one measured run, and within 10 ms** | A pair can then hide no more than two answers can. |
| A later use of a disproved declaration | Exempt it after a longer route | Not built: a longer route has the timestamps of the queue that hides the error. |
| A leap second | Record the host's decision | Not built, as for the refused jump. |
| | **Infer it from the alarm and the pause** | A host that applies a leap second goes on within 5 s. |

## What the model found in the first fix

- After a reload, the old servers' time stays fresh under the new addresses. A step was attributed to the new servers alone, and 8 of 400 fleets passed wrong answers. It now belongs to every list of the last 3 minutes.
- The size of a refused jump was measured from the wrong segment, 26 ms off, and paired with an unrelated step.
- Steps of 180 and -200 ms cancelled within their uncertainty of 35 ms. Hence the limit of 10 ms.

Using the contradiction alarm to narrow the uncertainty between wide intervals changed no result, and was removed.

Seeds 60630 and 70278 later passed a disproof in a block that ended with its predecessor, which the audit skipped as a repetition. That needs a counter that stands still, as the model's does. Such a block now counts.

## Results and costs

| | 45846d31 | Now |
| --- | --- | --- |
| Fleets that pass a wrong answer with a recorded fault, of 2,000 from seed 20000 | 374 | 0 |
| Right answers that fail in those fleets | 22.2% | 28.1% |
| The same without damaged files, in 400 fleets | 11.2% | 12.8% |
| CPU seconds for 100 hosts with one day each, three alternating runs on a loaded machine | 6.5, 6.4, 5.9 | 6.4, 6.1, 6.6 |
| The same, all in a 4 ms detour | 9.6, 9.9, 10.0 | 10.7, 10.4, 10.8 |

Most of these fleets have a step, before which right answers fail by design. The model counts all answers of a host with unresolved damage as failed.
Both versions give identical reports for histories of the real 0.5.0 and 0.6.0 with restarts, reboots and a detour. The format is unchanged.

- A host that reboots while its servers are briefly wrong loses all earlier answers.
- A witness must run for 15 s after a freeze, instead of 5 s.
- A disproved declaration is graded by the bound without declarations wherever it is used later, also after the route has really become longer.

## Still open

- **A step below the resolution.** A variant without damage passed wrong answers in 2 of 2,000 fleets. In both, the only host that was up polled three servers every 16 s, and had no proof for over 3 minutes around a step of 20 or 30 ms.
  So do seed 41371 with local faults and seed 61791 without, with steps of 20 ms. An oscillator that is 100 ppm off gives the same records.
- **Damage of about one block's size** at the end of a boot counts as a torn append. In seed 50092 with local faults, it covered five short blocks with a step.
  A power loss during one append gives the same file.
- **[Servers that a host left](bug-fleet-audit-passes-abandoned-servers.md)** stay in doubt if they are corrected while no host that polls them is up.
- **A disproof that a power loss took,** if the declarations and the round trips are unchanged afterward: see [its two worlds](bug-audit-loses-unwritten-disproof.md). Doubting every power loss was not built.
  `restamp` has no second bound and no fleet, so it would refuse all earlier values of such a host.
- **An expiry** deletes damaged blocks, and with them the doubt. The time that they put in doubt has expired before them.
