# A reader without `/proc/sys` gets no time

- **Found by** a model tester of 0.6.0.
- **Shows as** "unsynchronized", without a reason, in a unit with `ProcSubset=pid`, while the daemon serves time.
- **Cause.** `CounterSource::open_counter` fails if it cannot read the boot identifier, which a reader of a running daemon's page does not need.
- **Fix.** Only the daemon requires the identifier. A reader without one is treated as [a container with a private one](deleted-page.md#containers): it attaches while a daemon holds the page's lock, and then keeps its holdover.
- **Test.** `test_reader_without_proc_sys_gets_time` in `tests/system/test_containers.py`.
