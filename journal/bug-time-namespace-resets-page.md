# Without a TSC, a restart into or out of a time namespace cost 30 s of answers

**Found by:** the model tester of the clients.

**Symptom:** With `counter = "monotonic_raw"`, readers had no answer for 30 s after such a restart, and `restamp` gave `unknown`
for the answers after that.

**Cause:** Counter kinds 2 and 4 have the same values but different keys, so the daemon reset the page and waited for the saved ceiling.

**Fix:** Between those kinds, it changes only the page's kind and key, and keeps the segments. Keeping kind 2 would let a reader
of release 0.1.0 in the daemon's namespace use a shifted counter.

**Cost:** Readers still attach again, which can leave them without an answer for 2 ms.

**Test:** `test_restart_in_another_time_namespace_continues_the_page` in `test_containers.py`.
