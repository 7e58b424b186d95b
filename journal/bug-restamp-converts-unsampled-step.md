# `restamp` and `merge` convert to the wrong instant after an unsampled step back

**Status:** Fixed for every step that leaves a record, by [counting the steps](measured-clock-steps.md), which also lists what remains. [Captures on TAI](bug-capture-leaves-tai.md) have their own entry. The rest describes 0.5.0 and 0.6.0.

**A second attempt** at those two found no rule that spares a healthy host. `test_exactly_undone_step_in_a_stop_shows_only_in_the_order_of_a_capture` tests the limit.

| Option | Why not |
| --- | --- |
| Refuse every system time once a running daemon gets a report of a step that its samples do not show | The kernel sends the same report when a time service sets the TAI offset, as chronyd does at its start, or steps by microseconds. The refusal would last for the whole history. |
| Sample sooner | The daemon already samples when the report wakes it. Only a step that is undone within that latency, or during a pause, has no sample. |
| Keep the timer while the service is stopped, with `FileDescriptorStorePreserve` | It needs systemd 254, and Debian 12 has 252. Each small correction during a stop would also void the whole history. |

**A capture that is wholly on TAI** has no reversal, but its file's modification time is a system time. A last packet that is 3 to 38 s after it now gives a warning.
The first version refused such a file. That cost right captures every interval: `rsync -a` gives a growing file the time from its file list and the contents from its transfer,
an FTP listing rounds the time to the minute, and a file server uses its own clock. Their bytes and times equal those of a capture on TAI, so this remains a limit.

**Found by:** a model, from the limits that the documents of 0.4.0 recorded.

**Symptom:** A packet from a moment in which the system clock was set back, briefly or while the daemon was stopped, got
the bounded time of the earlier instant with that timestamp.

**Cause:** Each timestamp was converted alone, and no sample shows how far such a step went.

**Fix:** A capture's order is evidence. A packet that is over 100 ms earlier than one before it on its interface is
`unknown` if `ClockStepIndex` has a reported step, a restart or a reboot after that one, or the capture has reached the
end of the history. A step that the samples show is exempt, because the conversion already knows its times.

The same order shows a step forward, once the clock is right again. `restamp` reads its whole input first, and so
does `merge` if the history has such an interval. `CaptureReversals` also makes a packet `unknown` that is over 100 ms
later than one after it, if the interval precedes that one. Both commands call `ClockStepIndex::may_hide_step`.

**Cost:** Captures that were joined out of order may need `reordercap`. Each row takes 8 more bytes in `TMPDIR`.
After any restart in the history, `merge` reads a capture twice, also for a slice, and stores a piped one in `TMPDIR`.
`test_torn_capture_keeps_every_complete_packet`
had this very order, a packet after the end of the history and then an earlier one, and expected a time for the second.
Its unrecorded packet now precedes the history.

**Still open:** No fix is possible for a CSV row, a capture's first or last packets, or a packet after an idle time longer than the step.
With the daemon stopped from 100 s to 110 s, these two worlds have the same history and the same input:

| | System clock | The event happens at | Its timestamp |
| --- | --- | --- | --- |
| 1 | Set back by 65 s at 104 s, and forward again at 106 s | 105 s | 40 s |
| 2 | Never stepped | 40 s | 40 s |

The kernel keeps no count of steps that a later daemon could read. Refusing every timestamp that such an interval could
have shown would refuse the whole history of every host that has ever restarted. Rows of a CSV file may have any order,
so theirs is no evidence.

**Test:** `test_packets_after_an_unsampled_step_back_are_unknown` and
`test_packets_from_an_unsampled_step_forward_are_unknown` in `tests/system/test_restamp_steps.py`, with
`test_merge_finds_a_step_forward_in_a_long_pipe`.
