# `pip` reused a stale library from a checkout

**Found by:** the model tester of the clients.

**Symptom:** After a change of only a header, a second `pip wheel ./python` had the old library.

**Cause:** setuptools compares only the times of the source files.

**Fix:** `setup.py` always compiles.

**Test:** `test_python_package_is_recompiled_after_a_header_changes`.
