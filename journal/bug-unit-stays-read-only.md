# A unit that starts on a read-only mount does not save after the repair (open)

- **Found by** the model tester of the operator's tools, with systemd in namespaces.
- **Shows as** `save_failed`, and no new calibration or history until the next restart, although the state directory was remounted
  writable. Time stays right. A state directory that was deleted and created again had the same effect once.
- **Cause.** The unit's mount namespace copies the mount's read-only flag at the start, and a remount does not propagate.
- **Fix.** None was tried. An exit on `EROFS` would renew the namespace, but would also restart the daemon repeatedly on a disk that is
  still read-only, and discard its unwritten history. Run `systemctl restart curlewd` after the repair.
- **Test.** The expected failure `test_daemon_saves_or_exits_if_only_its_namespace_is_read_only` builds such a namespace without systemd.
