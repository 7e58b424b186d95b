import ctypes
import os
import threading
import weakref

from curlew._clock import Clock, Stamp, Status, convert_stamp
from curlew._library import CStamp, library


class SystemTimeConverter:
    """Converts recent timestamps of the system clock, such as those of packets, to stamps.

    Create it before the socket or other source of the timestamps. Thread-safe.
    """

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._lock = threading.Lock()
        self._handle = ctypes.c_void_p()
        if error_number := library.curlew_create_converter(clock._handle, self._handle):
            raise OSError(error_number, os.strerror(error_number))
        weakref.finalize(self, library.curlew_close_converter, self._handle).atexit = False

    def declare_max_slew(self, max_slew_ppm: int) -> None:
        """Declares how fast the system clock can be slewed.

        By default, the limit is inferred from the recent frequency.
        """
        if not 0 <= max_slew_ppm < 2**32:
            raise ValueError(f"max_slew_ppm must be from 0 to 2**32 - 1, got {max_slew_ppm}")
        with self._lock:
            library.curlew_declare_max_slew(self._handle, max_slew_ppm)

    def convert_system_time(self, system_time_ns: int, resolution_ns: int = 1) -> Stamp | Status:
        """Returns the stamp of a system time of the last 10 s, or the reason that there is none.

        `resolution_ns` is 1000 for a timestamp that was truncated to microseconds.
        """
        # ctypes would silently drop the high bits.
        if not -(2**63) <= system_time_ns < 2**63:
            raise ValueError(f"system_time_ns must fit in 64 bits, got {system_time_ns}")
        if not 0 < resolution_ns < 2**32:
            raise ValueError(f"resolution_ns must be from 1 to 2**32 - 1, got {resolution_ns}")
        stamp = CStamp()
        with self._lock:
            status = library.curlew_convert_system_time(
                self._handle, system_time_ns, resolution_ns, stamp
            )
        return convert_stamp(stamp) if status == 0 else Status(status)
