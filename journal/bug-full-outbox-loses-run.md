# A full `--outbox-dir` loses the run beside a healthy store

- **Found by** a model tester, from a lead of a model tester of 0.6.0.
- **Shows as** a store without the run's later batches, which end with the process. None was acknowledged.
- **Cause.** A retained outbox gets each batch before the stores do.
- **Fix.** After the timeout at the run's end, the bench commits the withheld batches to the stores. It does not acknowledge them, because the option promises a second copy, and so exits with 1.
- **Test.** `test_batches_that_a_retained_outbox_refuses_reach_the_store` in `test_outboxes.py`.
