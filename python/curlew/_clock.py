import array
import ctypes
import enum
import os
import weakref
from collections.abc import Iterable
from typing import NamedTuple

from curlew._handle import Handle
from curlew._library import CReading, CStamp, encode_path, library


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
