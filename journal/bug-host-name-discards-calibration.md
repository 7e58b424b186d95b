# A new host name discarded the calibration and its ceiling

The model tester of the core restarted a daemon without `/etc/machine-id` under another host name, as a re-created container does. The calibration was rejected as
another machine's, and after a reboot with the servers 5 s behind, time went backward by 4.9 s.

The host name stood in for the missing machine ID. Such a daemon now accepts a calibration that was saved under any host name. Files of earlier releases need no
change. A file with a real machine ID is still rejected by any other machine. The first form of this fix [also adopted the history](bug-clone-adopts-history.md).

The cost: between machines without an ID, a copied calibration is taken for their own, as it is between machines with one ID. No bound is restored in another boot.

Test: `tests/system/test_host_name_change.py`.
