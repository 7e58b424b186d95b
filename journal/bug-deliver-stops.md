# One empty outbox or damaged batch stops the delivery of all later ones

Found by the model tester of the operator's tools, whose randomly killed benches left outboxes without tables. `results deliver`
took such a file for bad input, and returned at its first error.

A store without tables now has no runs. An unreadable file, a damaged batch and a run whose id the target has for other
contents are each named and skipped, and the command exits with 2 at its end. The rest of a conflicting run is skipped too,
because it would extend another run. Only an unusable target ends the delivery. The fix has no cost.

`test_empty_outbox_is_no_error` and `test_bad_files_and_batches_are_named_and_the_rest_is_delivered` in `test_outboxes.py` show it.
