# The library of release 0.1.0 keeps answering from a deleted page

**Status:** a tested limit, with an upgrade step.

- **Found by** a model's review of the deletion protocol.
- **Shows as** answers within their bounds, but not ordered with those of a new page, for up to 141 s. It needs a process that still
  has the 0.1.0 library loaded, and a page that is deleted while no daemon runs.
- **Cause.** That library makes no system call while it has answers.
- **No fix is possible** in this release: no unprivileged process can reach or detect the deleted inode. `deleted-page.md` has the
  options. Restarting the process with any later library ends the problem.
- **Test.** The expected failure of `test_previous_inline_reader_leaves_a_page_that_is_deleted_between_runs` in
  `tests/system/test_upgrade.py`, which runs the real library.
