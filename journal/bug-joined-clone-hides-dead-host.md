# `--join-machines` hid a dead clone

**Found by:** a model tester of 0.6.0.

**Symptom:** Two hosts had one machine ID. The running one filled the gap of the stopped one, and the audit passed. So it did for daemons on one machine.

**Cause:** Directories were joined by the ID alone.

**Fix:** Directories whose boots overlap in time, or whose clock samples interleave in one boot, are not joined: the host has a defect and no record. Clones that never ran at once look like one host.

**Test:** `test_clones_that_ran_at_once_are_not_joined`.
