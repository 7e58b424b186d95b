# A renamed file gives live readers a false gap, and a truncated one none (fixed)

- **Found by** a model tester of the fixes after 0.6.0.
- **Shows as** exit code 1 of `follow` after about one restart in 15 that renamed a file. After a truncation, `--accept-gaps` waited for ever.
- **Cause.** The file counted as gone before its publisher had listed the new name, and only its header was checked.
- **Fix.** The verdict waits for a second of the host's watermark, and also checks the last byte: [stream-lattice](stream-lattice.md).
- **Test.** `test_absent_bytes_give_a_gap_only_once_the_publisher_could_have_listed_a_rename`.
