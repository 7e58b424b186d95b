# A merger logs only the first error of a source (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** a log whose only line for a host is a connection error, although the lasting error is its certificate.
- **Cause.** `report_condition` logs no new message for a subject that already fails, unless the error is bad input.
- **Fix.** None has been tried.
- **Test.** The expected failure `test_merger_logs_a_certificate_error_after_a_connection_error` in `tests/system/test_open_stream_bugs.py`.
