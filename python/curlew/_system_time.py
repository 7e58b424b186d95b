import array
import ctypes
import os
import weakref
from collections.abc import Iterable, Iterator

from curlew._clock import Clock, Stamp, Status, convert_stamp
from curlew._handle import LockedHandle
from curlew._library import CStamp, check_signed, library


def retain_interpreter_lock(*function_names: str) -> None:
    """Keeps the GIL during each call, so that fork() cannot copy a converter in mid-update."""
    for name in function_names:
        function = getattr(library, name)
        prototype = ctypes.PYFUNCTYPE(function.restype, *function.argtypes)
        setattr(library, name, prototype((name, library)))


retain_interpreter_lock(
    "curlew_declare_max_slew", "curlew_convert_system_time", "curlew_convert_system_times"
)


class StampBatch:
    """The result of convert_system_times(). Each element is a Stamp, or the Status without one.

    The columns `time_ns`, `earliest_ns`, `latest_ns` and `statuses` are memoryviews, which
    numpy.asarray() takes without a copy. An element without an answer has times of 0.
    """

    def __init__(self, fields: "array.array[int]", statuses: "array.array[int]") -> None:
        view = memoryview(fields)
        self.time_ns, self.earliest_ns, self.latest_ns = view[0::3], view[1::3], view[2::3]
        self.statuses = memoryview(statuses)

    def __len__(self) -> int:
        return len(self.statuses)

    def __getitem__(self, index: int) -> Stamp | Status:
        if (status := self.statuses[index]) >= Status.UNSYNCHRONIZED.value:
            return Status(status)
        return Stamp(self.time_ns[index], self.earliest_ns[index], self.latest_ns[index])

    def __iter__(self) -> Iterator[Stamp | Status]:
        return map(self.__getitem__, range(len(self)))


def copy_times(system_times_ns: Iterable[int]) -> "array.array[int]":
    """Copies a vector of native 64-bit integers as a block, and anything else by element."""
    times_ns = array.array("q")
    try:
        view = memoryview(system_times_ns)  # type: ignore[arg-type]
    except TypeError:
        view = None
    if view and view.ndim == 1 and view.format in ("q", "l") and view.itemsize == 8:
        times_ns.frombytes(view.cast("B") if view.c_contiguous else view.tobytes())
        return times_ns
    try:
        times_ns.extend(iter(system_times_ns))
    except OverflowError as error:
        raise ValueError("each of system_times_ns must fit in 64 bits") from error
    return times_ns


def check_resolution(resolution_ns: int) -> None:
    if not 0 < resolution_ns < 2**32:
        raise ValueError(f"resolution_ns must be from 1 to 2**32 - 1, got {resolution_ns}")


class SystemTimeConverter:
    """Converts recent timestamps of the system clock, such as those of packets, to stamps.

    Create it before the socket or other source of the timestamps. Thread-safe.
    """

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._owner = LockedHandle()
        self._lock, self._handle = self._owner.lock, self._owner.pointer
        if error_number := library.curlew_create_converter(clock._handle, self._handle):
            raise OSError(error_number, os.strerror(error_number))
        weakref.finalize(self._owner, library.curlew_close_converter, self._handle).atexit = False

    def declare_max_slew(self, max_slew_ppm: int) -> None:
        """Declares how fast the system clock can be slewed.

        Without it, an interval covers the kernel's fastest slew, and so grows by 30% of the time to
        the nearest conversion.
        """
        if not 0 <= max_slew_ppm < 2**32:
            raise ValueError(f"max_slew_ppm must be from 0 to 2**32 - 1, got {max_slew_ppm}")
        with self._lock.get_lock():
            library.curlew_declare_max_slew(self._handle, max_slew_ppm)

    def convert_system_time(self, system_time_ns: int, resolution_ns: int = 1) -> Stamp | Status:
        """Returns the stamp of a system time of the last 10 s, or the reason that there is none.

        `resolution_ns` is 1000 for a timestamp that was truncated to microseconds.
        """
        check_signed("system_time_ns", system_time_ns)
        check_resolution(resolution_ns)
        stamp = CStamp()
        with self._lock.get_lock():
            status = library.curlew_convert_system_time(
                self._handle, system_time_ns, resolution_ns, stamp
            )
        return convert_stamp(stamp) if status == 0 else Status(status)

    def convert_system_times(
        self, system_times_ns: Iterable[int], resolution_ns: int = 1
    ) -> StampBatch:
        """As convert_system_time() for each element.

        It is fastest for ascending times in an array.array("q") or a NumPy array of int64.
        """
        check_resolution(resolution_ns)
        times_ns = copy_times(system_times_ns)
        fields = array.array("q", [0]) * (3 * len(times_ns))
        statuses = array.array("B", [0]) * len(times_ns)
        with self._lock.get_lock():
            library.curlew_convert_system_times(
                self._handle,
                *times_ns.buffer_info(),
                resolution_ns,
                fields.buffer_info()[0],
                statuses.buffer_info()[0],
            )
        return StampBatch(fields, statuses)
