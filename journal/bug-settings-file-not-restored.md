# A deleted `settings` file was not restored

**Found by:** the model tester of the bound.

**Symptom:** After that file alone was deleted, a restart with other servers and no calibration kept the old answers.

**Cause:** The daemon wrote it again only together with a deleted page.

**Fix:** The periodic check of the runtime files includes `settings` and `distrust`.

**Cost:** Two `stat` calls every 2 s.

**Test:** `test_deleted_record_is_restored` in `tests/system/test_distrust_record.py`.
