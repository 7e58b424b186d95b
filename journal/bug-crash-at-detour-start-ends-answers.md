# With route_floors, a crash at a detour's start could end the answers

- **Found by** the model tester of the core.
- **Showed as** a host that stayed unsynchronized for the rest of a 3 ms detour, after one SIGKILL in its first 12 s. Four of six servers were reachable,
  behind queues with a mean of 40 us. It affected 16 of 64 hosts.
- **Cause.** The step detector of a new process has no earlier delays, so it misses a step since the save. `ChangeFilter` then counts the smallest excess of a run of blocks.
  If the last block before the step was a few microseconds above the level, the 3 ms counted only after that excess had lasted a minute.
  Until then they could hide any drift, and the 600 us that the oscillator permitted became part of the carried end.
- **Fix.** Two blocks that agree on a step far beyond the noise replace the run. That needs no saved state, and applies to any step that the detector misses.
  Of 400 replayed traces with such a crash, 87 lost over 13% of their answers, and now none does. Seven scenarios and recordings kept their scores, and an eighth moved by 0.01 points.
- **Test.** `test_crash_at_detour_start_keeps_the_answers` in `tests/system/test_search_bound.py`.
