# A copy of a live page answered out of order with the original

- **Found by** the model tester of clients.
- **Showed as** time going backward by up to 562 us, after `mv` took the runtime directory to another file system and back under a running daemon.
- **Cause.** The copy names a living writer, so a reader that mapped it never checked for its deletion.
- **Fix.** A reader refuses a page that names a writer and has no lock. The daemon now takes the lock before it names itself.
- **Cost.** None on the read path. A shared file system cannot show the lock, and there the copy still answers.
- **Test.** `tests/system/test_runtime_files.py`: `test_copy_of_a_running_daemons_page_gives_no_answers`.

The first version refused the live page behind overlayfs, which shares pages but not locks. A missing lock now counts only on tmpfs,
ramfs, ext4, XFS and Btrfs (`test_reader_behind_an_overlay_mount_accepts_the_live_page`).
