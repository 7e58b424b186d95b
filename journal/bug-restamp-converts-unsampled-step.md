# `restamp` and `merge` convert to the wrong instant after an unsampled step back

**Found by:** a model, from the limits that the documents of 0.4.0 recorded.

**Symptom:** A packet from a moment in which the system clock was set back, briefly or while the daemon was stopped, got
the bounded time of the earlier instant with that timestamp.

**Cause:** Each timestamp was converted alone, and no sample shows how far such a step went.

**Fix:** A capture's order is evidence. A packet that is over 100 ms earlier than one before it on its interface is
`unknown` if `ClockStepIndex` has a reported step, a restart or a reboot after that one, or the capture has reached the
end of the history. A step that the samples show is exempt, because the conversion already knows its times.

**Cost:** Captures that were joined out of order may need `reordercap`. `test_torn_capture_keeps_every_complete_packet`
had this very order, a packet after the end of the history and then an earlier one, and expected a time for the second.
Its unrecorded packet now precedes the history.

**Still open:** A CSV row, a capture's first packet, a packet after an idle time longer than the step, or one from an
unsampled step forward has the same history and the same input as a packet from the instant that its timestamp names.
Refusing all timestamps that such an interval could have shown would refuse the whole history of every host that has
ever restarted.

**Test:** `test_packets_after_an_unsampled_step_back_are_unknown` in `tests/system/test_restamp_steps.py`. The expected
failure there is `test_first_packet_from_an_unsampled_step_back_is_unknown`.
