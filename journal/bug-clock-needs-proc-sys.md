# A reader without `/proc/sys` gets no time (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** "unsynchronized", without a reason, in a unit with `ProcSubset=pid`, while the daemon serves time.
- **Cause.** `CounterSource::open_counter` fails if it cannot read the boot identifier, which a reader of a running daemon's page does not need.
- **Fix.** None has been tried.
- **Test.** The expected failure `test_reader_without_proc_sys_gets_time` in `tests/system/test_open_process_bugs.py`.
