# Truncating the clock page kills its readers (open)

- **Found by** a model developer, and recorded as a limit of 0.6.0.
- **Shows as** `SIGBUS` in each reader, and in a running daemon, after root or the daemon's user truncates the file, as `cp` onto it does.
- **Cause.** The kernel removes the pages of a truncated file from every mapping.
- **Attempts.** `F_SEAL_SHRINK` gives `EPERM` on tmpfs, because only a memfd takes seals, and a memfd does not outlast the daemon. A private mapping gets the same signal. The mode 0444 does not stop root.
- **Not built.** A `SIGBUS` handler in the library could map a blank page instead. It would change the signal disposition of every application, beside the handlers of the JVM, Go and crash reporters, for a fault that needs privilege.
- **Test.** The expected failure `test_reader_survives_a_truncated_page` in `tests/system/test_runtime_files.py`.
