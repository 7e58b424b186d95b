# A live run passes although its daemons were stalled (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** `passed` after the daemons were stopped for 16 s of 30, during a lie that they never saw.
- **Cause.** A daemon's delay is measured only through a reply that waits for it.
- **Fix.** None was tried. The lateness of the daemon's own timers would also cover starvation.
- **Test.** The expected failure `test_stalled_daemons_make_the_run_invalid`.
