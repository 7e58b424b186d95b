# A system clock that was 2 ms off made a restart reset the page

- **Found by** the model tester of the restart fixes.
- **Showed as** 30 s without answers, and `unknown` from `restamp` for 100 s, after an upgrade from 0.1.0 or a restart without the status file, on `monotonic_raw`.
- **Cause.** A page that did not contain the system clock's time counted as shifted by a time namespace. `restamp` takes a reset for a deleted page.
- **Fix.** The comparison is removed. It cannot tell a shifted page from a wrong system clock, at any tolerance.
- **Cost.** `bug-upgrade-continues-shifted-page.md` is open again.
- **Test.** `test_restart_without_a_status_file_keeps_the_page_despite_a_wrong_system_clock`.
