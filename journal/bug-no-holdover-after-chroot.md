# A reader that leaves its mount namespace or root gets no holdover (open)

- **Found by** the model tester of clients.
- **Shows as** "unsynchronized" while no daemon runs, in a process that called `chroot` or entered another mount namespace after it opened
  the clock. Its answers return with the daemon.
- **Cause.** Without a daemon, a reader answers only while the path still names its page (`deleted-page.md`). It holds no descriptor.
- **Why it stays.** Such a reader cannot tell its own move from a deletion, after which its answers could go backward against a new page.
  A descriptor would show a deletion but not a rename, and programs that close all descriptors would lose it.
- **Two worlds.** In one, the daemon was killed. In the other, it was killed, a parent of its directory was renamed, and a new daemon serves another page. The mapping, and the status of any descriptor of the file, are equal in both.
  Only a descriptor of a directory outside the new root would differ, and that would let the process escape from its root. Bind-mount the runtime directory into the root instead.
- **Test.** The expected failure `test_reader_that_changes_its_root_keeps_holdover` in `tests/system/test_runtime_files.py`.
