import atexit
import ctypes
import functools
import os
import weakref
from collections.abc import Callable
from typing import Self

from curlew._clock import Clock, Stamp
from curlew._handle import LockedHandle, ProcessLock
from curlew._library import CStamp, CStampFileOptions, check_signed, encode_path, library

# Each value closes the handle.
writer_handles: "dict[weakref.ref[LockedHandle], Callable[[], None]]" = {}


class StampWriter:
    """Creates a binary stamp file for `curlewctl merge`, which a background thread writes.

    The options are those of curlew_stamp_file_options in curlew.h. Failures raise OSError.
    A writer belongs to the process that created it. A multiprocessing worker, which ends without
    exit handlers, must close its own.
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
            max_file_size, max_file_age_ns, buffer_event_count, bool(refuses_when_full)
        )
        self._path = os.fspath(path)
        self._owner = LockedHandle()
        self._lock, self._handle = self._owner.lock, self._owner.pointer
        self._check_result(
            library.curlew_create_stamp_writer(encode_path(path), options, self._handle)
        )
        # The finalizer can run before a __del__() that calls close().
        self._close_results: list[int] = []
        # A weakref.finalize would run before some exit handlers, or else not run during them.
        writer_handles[weakref.ref(self._owner, finalize_writer)] = functools.partial(
            close_handle, self._handle, self._lock, self._close_results
        )
        register_exit_handler(os.getpid())

    def append_stamp(self, stamp: Stamp | None, event_id: int) -> None:
        """Buffers one event. A `stamp` of None records it as unsynchronized, with the estimate
        for the time of this call.

        With `refuses_when_full`, a full buffer raises OSError with errno.ENOBUFS, and the writer
        stays usable.
        """
        check_unsigned("event_id", event_id)
        c_stamp = None if stamp is None else encode_stamp(stamp)
        with self._lock.get_lock():
            self._check_result(library.curlew_append_stamp(self._handle, c_stamp, event_id))

    def append_event(self, clock: Clock, event_id: int, counter: int | None = None) -> None:
        """Buffers an event that happens now, or at `counter`, a result of clock.read_counter().

        An unsynchronized event keeps the estimate and the proved interval, however wide.
        """
        check_unsigned("event_id", event_id)
        function, arguments = library.curlew_append_event, [clock._handle, event_id]
        if counter is not None:
            check_unsigned("counter", counter)
            function, arguments = library.curlew_append_captured_event, [*arguments, counter]
        with self._lock.get_lock():
            self._check_result(function(self._handle, *arguments))

    def set_watermark_delay(self, delay_ns: int) -> None:
        """Declares how long after its instant an event may be appended. The default is 100 ms."""
        check_signed("delay_ns", delay_ns)
        with self._lock.get_lock():
            self._check_result(library.curlew_set_watermark_delay(self._handle, delay_ns))

    def flush(self) -> None:
        """Writes the buffered events, so that they survive a crash of the process."""
        with self._lock.get_lock():
            self._check_result(library.curlew_flush_stamp_file(self._handle))

    def close(self) -> None:
        """Marks the file as complete and syncs it to disk. Later calls do nothing."""
        with self._lock.get_lock():
            close_handle(self._handle, self._lock, self._close_results)
            if self._close_results:
                self._check_result(self._close_results.pop())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _check_result(self, error_number: int) -> None:
        if error_number != 0:
            description = library.curlew_describe_stamp_error(error_number).decode()
            raise OSError(error_number, description, self._path)


def check_unsigned(name: str, value: int) -> None:
    if not 0 <= value < 2**64:
        raise ValueError(f"{name} must be an unsigned 64-bit integer, got {value}")


def encode_stamp(stamp: Stamp) -> CStamp:
    time_ns, earliest_ns, latest_ns = stamp
    check_signed("time_ns", time_ns)
    check_signed("earliest_ns", earliest_ns)
    check_signed("latest_ns", latest_ns)
    return CStamp(time_ns, earliest_ns, latest_ns)


def close_handle(handle: ctypes.c_void_p, lock: ProcessLock, results: list[int]) -> None:
    """Appends the error number, or 0, to `results` unless `handle` is already closed."""
    with lock.get_lock():
        # Python runs no signal handler between the exchange and the call.
        address, handle.value = handle.value, None
        if address is not None:
            results.append(library.curlew_close_stamp_file(address))


def finalize_writer(reference: "weakref.ref[LockedHandle]") -> None:
    if close_writer := writer_handles.pop(reference, None):
        close_writer()


def flush_writers() -> None:
    for reference in writer_handles.copy():
        if handle := reference():
            with handle.lock.get_lock():
                library.curlew_prepare_exit(handle.pointer)


class ExitHandler:
    """Closes the writers after all exit handlers, which is when atexit releases this object."""

    is_exiting = False  # A multiprocessing worker releases inherited handlers without a call.

    def __call__(self) -> None:
        self.is_exiting = True
        flush_writers()  # A remaining handler may call os._exit().

    def __del__(self) -> None:
        if self.is_exiting:
            for reference in writer_handles.copy():
                finalize_writer(reference)


@functools.cache
def register_exit_handler(_process_id: int) -> None:
    """Registers one handler in each process that creates a writer."""
    atexit.register(ExitHandler())


# An exit handler may create the first writer, and atexit calls no handler registered that late.
atexit.register(ExitHandler())
