# `fleet` took a target's label `server` for a time server's name (fixed)

- **Found by** a model tester of 0.6.0.
- **Showed as** a report without the `dead_server` incident, and exit code 0.
- **Cause.** Without `honor_labels`, Prometheus renames the exporter's label to `exported_server`. The queries and the alert rules then grouped by the target's label.
- **Fix.** Both prefer `exported_server`. The rules that read every path replace the label after they have counted, so a fleet without such a label pays nothing there.
- **Test.** `test_label_server_of_a_target_does_not_name_a_time_server`, and "a target's own label server does not replace the name of a time server" in `alerts_test.yml`.
