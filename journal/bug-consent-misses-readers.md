# Some running readers get no answers after a backward consent

- **Found by** the model tester of the fixes for order.
- **Shows as** "unsynchronized" in a running application while `status` says serving, after `accept-jump` for a backward jump.
- **Cause.** A reader moves to a new page file only if that keeps its time monotonic, and only the page that it reads can tell it of
  a consent.
- **Fixed** for a page that was deleted under a running daemon. The reader now moves to the copy at once, although that has no answer
  yet, because the copy has recorded the served time.
- **Fixed later** for a page that was deleted between two daemons. The new page records the counter at the consent, which tells it from a daemon that has lost the order.
- **Limit.** A reader that has [changed its root](bug-no-holdover-after-chroot.md) cannot reach any new file (`bug-merge-certain-across-backward-jump.md`). Restarting the application ends that.
- **Test.** `test_backward_consent_moves_readers_to_a_new_page_file` in `tests/system/test_backward_consent.py`.
