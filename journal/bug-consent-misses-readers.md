# Some running readers get no answers after a backward consent (partly open)

- **Found by** the model tester of the fixes for order.
- **Shows as** "unsynchronized" in a running application while `status` says serving, after `accept-jump` for a backward jump.
- **Cause.** A reader moves to a new page file only if that keeps its time monotonic, and only the page that it reads can tell it of
  a consent.
- **Fixed** for a page that was deleted under a running daemon. The reader now moves to the copy at once, although that has no answer
  yet, because the copy has recorded the served time.
- **Open** for a page that was deleted between two daemons, and for a reader that has changed its root and cannot reach the new file
  (`bug-merge-certain-across-backward-jump.md`). Such a reader cannot tell a consent from a daemon that has lost the order, so it refuses.
  Restarting the application ends it.
- **Test.** `test_backward_consent_moves_readers_to_a_new_page_file` in `tests/system/test_backward_consent.py`, whose case
  `between_daemons` is the expected failure.
