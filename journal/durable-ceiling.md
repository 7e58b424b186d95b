# `durable_ceiling` is the default

**Problem.** Up to 0.6.0, time could [go backward across a reboot](bug-ceiling-without-a-disk.md) after 30 s of answers without a durable save. Only a design that stops
answering at the durable ceiling keeps the order. It was an option, because each full disk then ended the answers.

**Choice.** Order is a promise and availability is not, so the option is now the default. Three changes reduce its cost:

- The daemon preallocates the file `ceiling` and keeps it open. If a calibration cannot be written, it overwrites one of two slots there, which needs no free block and no new descriptor.
- The page changes directly after a save, and not at the next timer.
- A restart keeps the inherited segment until its first save.

| Simulation of 48 hosts | `false` | `true` |
| --- | --- | --- |
| Answered, with restarts | 100% | 99.9988% |
| First answer | 27 ms | 37 ms |
| Answered, in `storm-short` | 79.65% | 79.63% |

**Cost.** A dead daemon, or a failed, stalled or read-only disk, ends the answers within 20 to 30 s. So does a full disk that copies on write, or that has neither a `ceiling` file nor a backup to rename.
A first start on such a disk gives no answers. `durable_ceiling = false` restores the earlier behavior, and `check-config` warns of a state directory that cannot be written.
After a reboot, servers that are behind make the host wait 41 s where it waited under 30 s.

At first, an inherited segment was never extended after a save. If a restart restored no bound, as in a boot whose disk has always been full, an outage ended the answers within 30 s.
Each save now commits a copy of that segment with a longer span. The copy stays within the wide interval, which a deadline or a leap second has ended too (`RestartOfABootWithAFullDiskKeepsTheHoldover`).

Model testers found that, [a stale slot](bug-stale-slot-hides-calibration.md), [an outage at the upgrade](bug-upgrade-on-full-disk-ends-answers.md), and [what the slots lacked](ceiling-slots.md).

**Rejected.** Writing the slot at each save doubles the synchronous writes, and gains nothing while the calibration can be written.

**Tests.** `tests/host/ceiling_test.cpp`, `tests/host/ceiling_slot_test.cpp`, and `tests/system/test_daemon_storage.py` with both values.
