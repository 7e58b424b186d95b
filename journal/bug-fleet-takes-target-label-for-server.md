# `fleet` takes a target's label `server` for a time server's name (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** a report without the `dead_server` incident, and exit code 0.
- **Cause.** Without `honor_labels`, Prometheus renames the exporter's label to `exported_server`. The queries and the alert rules then group by the target's label.
- **Fix.** None has been tried.
- **Test.** None.
