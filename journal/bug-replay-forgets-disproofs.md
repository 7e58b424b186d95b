# `replay` forgot disproved declarations at a restart

**Found by:** a model developer, by reading the code.

**Symptom:** After a `restart` row, the replay used a false declaration again, and its answers could exclude true time.

**Cause:** The daemon restores those states outside the timekeeper, which is all that the replay runs.

**Fix:** The replay passes the states and a contradiction to the new timekeeper, as the distrust record does.

**Cost:** None.

**Test:** `ReplayRestartTest.KeepsDisprovedDeclarations`.
