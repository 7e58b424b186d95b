# A locked SQLite store stalls the start of a live run

Found by the model tester of the operator's tools. With the write lock held for 25 s, 270 of 525 probes were late and the run was invalid. The recorder
waited up to 30 s for the header's commit, after the run's clock had started.

The wait exists only to report bad input early, so it now ends with the first attempt, and for `live` and `compare` after 2 s at most. The store cannot be opened before the clock
starts, because the shards agree on the run's id and its start together. The cost is that a refusal that takes longer is reported at the end of the run, whose outbox is kept.
`test_store_that_is_locked_at_the_start_does_not_stall_the_run` in `test_live_verdicts.py` shows it.
