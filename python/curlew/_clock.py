import array
import ctypes
import datetime
import enum
import os
import time
import weakref
from collections.abc import Iterable
from typing import NamedTuple

from curlew._handle import Handle
from curlew._library import CReading, CStamp, check_signed, encode_path, library

# Python runs signal handlers only between two calls of the library.
MAX_WAIT_STEP_NS = 50_000_000


class Status(enum.Enum):
    SYNCHRONIZED = 0
    HOLDOVER = 1
    UNSYNCHRONIZED = 2
    TOO_OLD = 3
    UNKNOWN = 4


class Stamp(NamedTuple):
    """Unix nanoseconds. The interval holds both true time and `time_ns`."""

    time_ns: int
    earliest_ns: int
    latest_ns: int


class Reading(NamedTuple):
    """The stamp and the rates are None when the clock is unsynchronized."""

    counter: int
    status: Status
    stamp: Stamp | None = None
    rate_ppb: float | None = None
    rate_bound_ppb: float | None = None
    route_compensated: bool = False


def convert_stamp(stamp: CStamp) -> Stamp:
    return Stamp(stamp.time_ns, stamp.earliest_ns, stamp.latest_ns)


class Clock:
    """Reads the time that curlewd publishes. Thread-safe. The daemon need not have started."""

    def __init__(self, runtime_dir: str | os.PathLike[str] | None = None) -> None:
        path = None if runtime_dir is None else encode_path(runtime_dir)
        self._owner = Handle()
        self._handle = self._owner.pointer
        self._handle.value = library.curlew_open(path)
        if not self._handle:
            raise MemoryError("curlew_open failed")
        # Daemon threads may still be reading when the interpreter exits.
        weakref.finalize(self._owner, library.curlew_close, self._handle).atexit = False

    def now(self) -> Stamp | None:
        """Returns the current time, or None when unsynchronized."""
        stamp = CStamp()
        return convert_stamp(stamp) if library.curlew_now(self._handle, stamp) == 0 else None

    def read(self) -> Reading:
        """As now(), with the counter value, the rate and the holdover status."""
        reading = CReading()
        if library.curlew_read(self._handle, reading) != 0:
            return Reading(reading.counter, Status(reading.status))
        return Reading(
            reading.counter,
            Status(reading.status),
            convert_stamp(reading.stamp),
            reading.rate_ppb,
            reading.rate_bound_ppb,
            bool(reading.route_compensated),
        )

    def get_commit_timestamp(self) -> int | None:
        """Returns an instant that certainly had not arrived when the call began.

        This call and the next three use the proved interval at any width. Without one there is no
        timestamp, and both tests are false.
        """
        time_ns = ctypes.c_int64()
        status = library.curlew_get_commit_timestamp(self._handle, time_ns)
        return time_ns.value if status == 0 else None

    def has_passed(self, time_ns: int) -> bool:
        """Returns whether true time is certainly after `time_ns`."""
        check_signed("time_ns", time_ns)
        return bool(library.curlew_has_passed(self._handle, time_ns))

    def has_not_arrived(self, time_ns: int) -> bool:
        """Returns whether true time was certainly before `time_ns` when the call began."""
        check_signed("time_ns", time_ns)
        return bool(library.curlew_has_not_arrived(self._handle, time_ns))

    def wait_until_passed(self, time_ns: int, timeout: datetime.timedelta) -> bool:
        """Returns True once has_passed(time_ns), or False after `timeout`."""
        check_signed("time_ns", time_ns)
        deadline_ns = time.monotonic_ns() + timeout // datetime.timedelta(microseconds=1) * 1000
        while True:
            remaining_ns = max(deadline_ns - time.monotonic_ns(), 0)
            step_ns = min(remaining_ns, MAX_WAIT_STEP_NS)
            if library.curlew_wait_until_passed(self._handle, time_ns, step_ns):
                return True
            if step_ns == remaining_ns:
                return False

    def read_counter(self) -> int:
        """Returns the raw counter, for convert_counters()."""
        return int(library.curlew_read_counter(self._handle))

    def convert_counters(self, counters: Iterable[int]) -> list[Stamp | Status]:
        """Returns the stamp served at each past counter value, or the reason that there is none."""
        values = array.array("Q", counters)
        stamps = (CStamp * len(values))()
        statuses = (ctypes.c_uint8 * len(values))()
        library.curlew_convert_counters(self._handle, *values.buffer_info(), stamps, statuses)
        return [
            convert_stamp(stamp) if status < Status.UNSYNCHRONIZED.value else Status(status)
            for stamp, status in zip(stamps, statuses, strict=True)
        ]
