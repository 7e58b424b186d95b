# One host's deleted files hid other hosts' violations

- **Found by** the model tester of the operator's tools, by reading.
- **Showed as** exit code 0 from the default `audit --fail-on-violation` of a fleet in which one host was above the tolerance
  before the oldest remaining file of another.
- **Cause.** [An earlier fix](bug-fleet-audit-fails-after-retention.md) shortened the period of all hosts.
- **Fix.** Only the host without its older files starts late, and its defects and the HTML verdict say so. Copies of one
  host share a start, so that they are still recognized.
- **Cost.** The hosts' default periods can differ. The history does not record `max_size_mib`, so a manual deletion of the
  oldest files [counted as retention](bug-deleted-history-counts-as-retention.md) if eight remained.
- **Test.** `test_deleted_files_hide_no_violation_of_another_host` in `tests/system/test_fleet_retention.py`.
