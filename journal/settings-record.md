# One record of the settings

## Problem

Release 0.6.0 decided by hand whether a change of settings mattered, in five places: a ranking of old against new values for the calibration, a text for the page,
a rule for PTP at a reload, another at a restart, and one for `route_floors`. Model testers found nine changes that one of them missed or overrated.

**Invariant: every answer is valid under the more cautious of the settings that gathered its exchanges and the current ones.**

## Mechanism

`BoundAssumptions` is the record. The calibration has that of its exchanges, and the file `settings` that of the page. `check_assumptions()` follows every start, reload and
change of an address. It compares for equality, and on any difference replays the window, which only weakens, and gives the page a deadline.

A replay can apply a delay, an error, a liar count or an envelope to an old exchange. It cannot tell whether the exchange had a MAC. Such settings are `ExchangeTerms`: *checks* that the exchange
passed, and *assumptions* that it rests on. One rule covers them all: the old checks must imply the new ones, and the new assumptions the old ones. Otherwise the server's exchanges are retracted.
A first version dropped its whole state, as if it were replaced. A model tester found that this [lost its shift margin](bug-correction-drops-shift-margins.md).

| Question | Choice | Rejected |
| --- | --- | --- |
| Terms that differ | Drop only if they are not implied | Drop on any difference: declaring `max_slew_ppm`, or raising `max_clock_class`, would end the answers in an outage or a detour. Store the evidence in each exchange: the log is most of a host's memory. |
| A split group | The first new vote keeps its exchanges | Vote indexes in each logged round: a new format and a slower replay. Both leave one vote for the group; the choice loses the other members' tighter limits. |
| The deadline | A shortened copy of the segment | A new segment with the old limits: the audit would attribute it to the new settings. |
| Committing that copy | First a successor without answers at the deadline, then the copy with `head` even | The ordinary commit: the copy starts in the past, so readers have no answer while `head` is odd. The copy alone with `head` even: a writer that stalls past the deadline and is then killed would understate the served time. |
| A calibration of 0.6.0 | Its terms count as unchanged | Take it as evidence of no check. That was built first, and a model tester found that an upgrade with an unchanged file then cost each relay and each keyed host a whole detour, and a PTP host five gaps without any fault. |

The formats keep their versions, because the new fields have tags.

## Cost against 45846d31

- A stronger declaration, a new server or a new order of the entries now replays the window too. Answers are the same, but the history records a withdrawal, so refinement does not cross that instant.
  An interval that came from a calibration of version 5 or earlier ends at such a change.
- Each withdrawal takes two of the page's 64 slots.
- Hosts whose settings do not change run the same estimator on the same inputs.

## Limit

The restart that upgrades from 0.6.0 cannot see that it also changes a term, such as a key or `max_slew_ppm`, because the files are the same with and without that change.
The old exchanges then count for the rest of their window, as they do in 0.6.0.

## Tests

`SettingsChangeTest` takes each key from TOML text to a `Host`. It changes the key between each pair of values, and to and from absent, by five methods: a reload, a restart, a kill just after a reload,
a restart after that kill, and a restart without a calibration. `ConfigurationKeysTest` asks the parser for its keys, and fails for one without a case. `SettingsCorrectionTest` has the wrong servers of each bug.
