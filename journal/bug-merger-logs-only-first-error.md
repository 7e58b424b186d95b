# A merger logs only the first error of a source

- **Found by** a model tester of 0.6.0.
- **Showed as** a log whose only line for a host is a connection error, although the lasting error is its certificate.
- **Cause.** `report_condition` logs no new message for a subject that already fails, unless the error is bad input.
- **Fix.** Each new kind of error is logged once until the subject recovers. The kind is the message without its digits. See [the invariant](stream-retrieval.md#waits).
- **Test.** `test_merger_logs_a_certificate_error_after_a_connection_error` in `tests/system/test_stream_connections.py`.
