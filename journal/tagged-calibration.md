# Tagged calibration

## Problem

Three releases in a row needed a new calibration version, and version 5 then grew three optional sections behind flag bits. Each
change needed a branch in the decoder. A daemon refused a later version, so a rollback lost the rate, the ceiling and the leap state.
Without the ceiling, a reboot behind slow servers can serve time backward.

## Options

| Option | Result |
| --- | --- |
| protobuf-lite with a schema | Not built. It adds a code generator and a shared library to the daemon, and needs a copy to and from each structure. |
| The same wire format through protozero, from one list of fields | Chosen. It is header-only, and `protoc --decode_raw` reads it. |
| Tags for the header too | Rejected. All five versions have the same first 81 bytes, so one reader serves them, and a tool that reads the ceiling at its offset keeps working. |
| Tags inside the estimator's state | Rejected. It is most of the file, in arrays of numbers, and its meaning changes with the algorithm: a skipped field would give a wrong bound instead of none. |

The version now describes only the estimator's state. A daemon that cannot read that state starts from the rate alone
(`Estimator::restore_rate`), and proves a new bound. The header's rate cannot serve for this: it is relative to the page's nominal frequency at the
time of the save, which the file lacks and which can differ from the estimator's by 200 ppm. Tag 2 has the estimator's rate.

Tests: `RestartTest.CalibrationOfALaterRelease*`, the fixtures in `CalibrationTest`, and `calibration_fuzzer`. They replace
`NamesAnUnsupportedVersion`, which asserted the refusal.
