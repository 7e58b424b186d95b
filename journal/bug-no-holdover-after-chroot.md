# A reader that leaves its mount namespace or root gets no holdover (open)

- **Found by** the model tester of clients.
- **Shows as** "unsynchronized" while no daemon runs, in a process that called `chroot` or entered another mount namespace after it opened
  the clock. Its answers return with the daemon.
- **Cause.** Without a daemon, a reader answers only while the path still names its page (`deleted-page.md`). It holds no descriptor.
- **Why it stays.** Such a reader cannot tell its own move from a deletion, after which its answers could go backward against a new page.
  A descriptor would show a deletion but not a rename, and programs that close all descriptors would lose it.
- **Test.** The expected failure `test_reader_that_changes_its_root_keeps_holdover` in `tests/system/test_runtime_files.py`.
