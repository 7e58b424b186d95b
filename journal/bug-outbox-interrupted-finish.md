# A bench that is interrupted in its wait for a SQLite store discards the run

Found by the model tester of the operator's tools: with the store locked, SIGTERM after the scenario's end left only the header, and
no outbox. With SQLite, the outbox was written by a destructor. `live` had restored the default signal handlers
by then, `simulate` never had any, and no handler could cover SIGKILL.

The special case is deleted: every store now has an outbox that gets each batch at once. That costs a second
`fsync` for each batch, on a thread of its own, and a killed bench leaves the file. If the working directory is not writable, the
outbox is beside the SQLite store, so such runs keep working.

`test_run_that_ends_in_its_wait_for_a_locked_store_is_delivered` in `test_outboxes.py` shows it.
