# A running bench gets acknowledgements after PostgreSQL's fsync is turned off

Found by the model tester of the operator's tools, with `fsync = off` and a reload during a run. The setting was read
only when the bench connected, and a reload changes it for open sessions too.

A writer now reads it after each statement, which costs one round trip for each batch.
`test_open_connection_gets_no_acknowledgement_without_fsync` in `test_postgres_durability.py` shows it.

That test then failed in CI: a run that ended within a second of the repair gave up on the refusal of an earlier attempt. The final
wait now ends only on the refusal of an attempt that started after it.
