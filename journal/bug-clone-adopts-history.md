# A clone without a machine ID passed the audit for its image

The model tester of the daemon's fixes found three faults in the [fix for a new host name](bug-host-name-discards-calibration.md), all without `/etc/machine-id`.
A clone passed the audit of a period before it existed. Deleting the calibration after a rename made the host's own history foreign. A rename between names of
32 hexadecimal digits still discarded the calibration.

The daemon adopted the calibration's ID for its history too, and recognized a host name only by its format.

The history's ID is again the current host name. Only the calibration is accepted across names. It marks a host name that has the format of a machine ID with `host-name:`.

The cost: a rename is indistinguishable from a clone, so the audit lists the earlier history as a defect, and counts it only with `--machine-id`. With a hexadecimal name, a
downgrade discards the calibration, and so does a rename at the upgrade from 0.4.0 or earlier. Evidence under the new name
[contradicts the answers of the old one too](bug-host-name-hides-contradiction.md).

Test: `tests/system/test_host_name_change.py`.
