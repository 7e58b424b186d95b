# Forward jumps and the ceiling

## Problem

A host that follows four servers a year ahead stays there, because time may not go backward. But a
host that was powered off sees the same thing: servers far ahead of the last time that it knew.

## Options after a reboot

These were compared by argument. `tests/host/time_jump_test.cpp` and `restart_test.cpp` check the
choice.

| Option | Off for a day | Reboot while four servers are a year ahead |
| --- | --- | --- |
| Keep the 1,000 s limit | Needs an operator | Refuses |
| No limit | Recovers | Follows, and then needs an operator to come back |
| **90 days, or as far as the system clock** | Recovers | Refuses |

The system clock only permits a jump and never supplies time. The cost is that a rebooting host
follows a majority that is ahead by less than 90 days. Jumps are also judged one at a time, so a
majority can advance a host by repeated steps below 1,000 s; each raises an alarm.

## Mistakes

- The reference for jumps first followed every published estimate. When the servers were a year
  behind, the page withheld time but the reference went back with them, and their return would have
  been refused as a forward jump. The reference now only advances.
- The ceiling first followed the estimate. After the counter jumps 60 s forward, served time is
  further ahead than the ceiling's 30 s, and a quick reboot would have gone backward. It now follows
  the later of the estimate and served time.
- A change of counter source within one boot was treated as a reboot, which cost a 30 s wait for the
  ceiling although the page had survived.

## Nominal frequency

The measured TSC frequency can differ by 100 kHz (40 ppm) between two starts, and all estimator
state is in nominal nanoseconds. Discarding it would lose the baseline, and rescaling it would touch
every field of every estimator. The estimator instead keeps the saved frequency as its unit, and
only rates are converted at publication.

## The first answer

A new host followed any f + 1 servers, even to 1986, or 500 s ahead when one of two liars had two addresses.
Requiring agreement with the system clock would stop every machine with a dead battery. The system clock instead
counts as one more vote against a distant time, and alone refuses only dates that a GPS week rollover would give.
