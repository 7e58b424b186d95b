# A backward consent could keep the page's file

- **Found by** the model tester of the fixes for order, as a lead; reproduced by a model developer, who also found the kill.
- **Showed as** stamps from before and after a backward jump with one clock identifier, which a merge takes as ordered.
- **Cause.** The daemon replaced the file after the consent, and served on if that failed, as on a full file system. After a kill
  between the two, the next daemon did not know that the replacement was due.
- **Fix.** The daemon allocates the new file first, and refuses the consent without it. If the replacement still fails, it exits. A
  daemon that starts on a page with a consent and no later answer replaces the file before it answers.
- **Cost.** `accept-jump` for a backward jump needs 12 KiB in the runtime file system.
- **Test.** `tests/system/test_backward_consent.py`: `test_backward_consent_is_refused_without_space_for_a_new_page_file` and
  `test_kill_during_a_backward_consent_still_gives_a_new_page_file`.
