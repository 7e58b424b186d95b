# A clone with a copy of the history hid a dead host

**Found by:** a model tester of the audit's first fixes.

**Symptom:** `--join-machines` joined a host and its clone from a disk image, if the clone's path sorted first. The clone filled the gap of the stopped original.

**Cause:** Two boots were exempt if one directory had blocks of both, and equal blocks counted only for the first directory.

**Fix:** Each directory has its own period for each boot, from all copies of a block. Overlapping boots are of one host only if they overlap within one directory.

**Test:** `test_clone_with_a_copy_of_the_history_is_not_joined`.
