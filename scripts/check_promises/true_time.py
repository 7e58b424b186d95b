"""True time on this machine: the system clock, or the raw clock for a role that disturbs it."""

import os
import time
from pathlib import Path

# If set, true time is CLOCK_MONOTONIC_RAW plus this value. The probe and the servers inherit it.
_EPOCH_VARIABLE = "CURLEW_CHECK_EPOCH_NS"


def is_raw_clock_selected() -> bool:
    return _EPOCH_VARIABLE in os.environ


def read_true_ns() -> int:
    if not is_raw_clock_selected():
        return time.time_ns()
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) + int(os.environ[_EPOCH_VARIABLE])


def select_raw_clock(record_directory: Path) -> None:
    """Keeps one epoch for each boot, because a killed role can leave the system clock wrong."""
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    path = record_directory / f"{boot_id}.epoch"
    if not path.exists():
        record_directory.mkdir(parents=True, exist_ok=True)
        path.write_text(str(time.time_ns() - time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)))
    os.environ[_EPOCH_VARIABLE] = path.read_text()
