import ctypes
import os
import threading
import weakref
from typing import Self

from curlew._clock import Stamp
from curlew._library import CStamp, CStampFileOptions, library


class StampWriter:
    """Creates a binary stamp file for `curlewctl merge`, which a background thread writes.

    The options are those of curlew_stamp_file_options in curlew.h. Failures raise OSError.
    """

    def __init__(
        self,
        path: str | os.PathLike[str],
        *,
        max_file_size: int = 0,
        max_file_age_ns: int = 0,
        buffer_event_count: int = 0,
        refuses_when_full: bool = False,
    ) -> None:
        check_unsigned("max_file_size", max_file_size)
        check_unsigned("max_file_age_ns", max_file_age_ns)
        check_unsigned("buffer_event_count", buffer_event_count)
        options = CStampFileOptions(
            max_file_size, max_file_age_ns, buffer_event_count, refuses_when_full
        )
        self._path = os.fspath(path)
        self._lock = threading.Lock()
        self._handle = ctypes.c_void_p()
        self._check_result(
            library.curlew_create_stamp_writer(os.fsencode(path), options, self._handle)
        )
        self._close_file = weakref.finalize(
            self, close_handle, self._handle, self._lock, os.getpid()
        )

    def append_stamp(self, stamp: Stamp | None, event_id: int) -> None:
        """Buffers one event. A `stamp` of None records it as unsynchronized.

        With `refuses_when_full`, a full buffer raises OSError with errno.ENOBUFS, and the writer
        stays usable.
        """
        check_unsigned("event_id", event_id)
        c_stamp = None if stamp is None else CStamp(*stamp)
        with self._lock:
            self._check_result(library.curlew_append_stamp(self._handle, c_stamp, event_id))

    def flush(self) -> None:
        """Writes the buffered events, so that they survive a crash of the process."""
        with self._lock:
            self._check_result(library.curlew_flush_stamp_file(self._handle))

    def close(self) -> None:
        """Marks the file as complete and syncs it to disk. Later calls do nothing."""
        self._check_result(self._close_file() or 0)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _check_result(self, error_number: int) -> None:
        if error_number != 0:
            raise OSError(error_number, os.strerror(error_number), self._path)


def check_unsigned(name: str, value: int) -> None:
    if not 0 <= value < 2**64:
        raise ValueError(f"{name} must be an unsigned 64-bit integer, got {value}")


def close_handle(handle: ctypes.c_void_p, lock: threading.Lock, owner_process_id: int) -> int:
    if os.getpid() != owner_process_id and lock.locked():
        return 0  # The thread that held the lock at fork() does not exist in this process.
    with lock:
        address, handle.value = handle.value, None
        return int(library.curlew_close_stamp_file(address))
