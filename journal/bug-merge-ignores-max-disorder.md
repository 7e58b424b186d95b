# `merge` asked for `--max-disorder` and ignored it

**Found by:** the model tester of the clients.

**Symptom:** For a copy that began while its stamp file was open, the second run gave the same error.

**Cause:** The limit in the header replaced the option.

**Fix:** The larger one applies.

**Cost:** The option also holds back the events of files that do not need it.

**Test:** `test_max_disorder_overrides_a_smaller_limit_in_the_header`.
