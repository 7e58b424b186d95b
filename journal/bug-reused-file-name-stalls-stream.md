# A reused file name stops all readers (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** slices that stayed sealed, even for `--accept-gaps`, after a file was moved too early and created again.
- **Cause.** The other file's bytes counted as transient damage.
- **Fix.** After a failed range the merger reads the header, and another identity means that the file is gone: [stream-lattice](stream-lattice.md).
- **Test.** `test_file_whose_name_was_reused_leaves_a_gap`.
