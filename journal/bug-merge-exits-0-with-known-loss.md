# The merge exited with 0 although it lacked or misdated events

**Found by:** model testers and a model reviewer of 0.6.0.

**Symptom:** A missing file, refused events and a truncation after the slice gave warnings. Contradicted stamps gave
nothing.

**Cause:** Each check chose its own severity.

**Fix:** Each is an error with its own override.
See [the merge's exit code](merge-exit-code.md).

**Test:** `test_merge_problems.py`.
