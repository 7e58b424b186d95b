# A restart after a backward consent exited on a full runtime directory

- **Found by** the model tester of the daemon, as a lead; reproduced by a model developer. A regression of `bug-consent-keeps-page-file.md`.
- **Showed as** `cannot allocate clock.new` at each start, if the previous daemon ended between a consent and its next segment.
- **Cause.** The daemon could not tell whether the page's file had been replaced, and always replaced it again.
- **Fix.** The replacement is due only while the reserved file `clock.new` exists. Its space then suffices.
- **Cost.** None.
- **Test.** `test_restart_after_a_backward_consent_needs_no_further_page_file` in `tests/system/test_backward_consent.py`.
