import atexit
import ctypes
import functools
import os
import sys
import threading
import weakref
from collections.abc import Callable
from contextlib import AbstractContextManager
from types import ModuleType
from typing import Self

from curlew._clock import Stamp
from curlew._handle import LockedHandle, ProcessLock
from curlew._library import CStamp, CStampFileOptions, check_signed, encode_path, library

# Each value closes the handle.
writer_handles: "dict[weakref.ref[LockedHandle], Callable[[], None]]" = {}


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
        install_pool_result_hook()

    def append_stamp(self, stamp: Stamp | None, event_id: int) -> None:
        """Buffers one event. A `stamp` of None records it as unsynchronized.

        With `refuses_when_full`, a full buffer raises OSError with errno.ENOBUFS, and the writer
        stays usable.
        """
        check_unsigned("event_id", event_id)
        c_stamp = None if stamp is None else encode_stamp(stamp)
        install_pool_result_hook()
        register_exit_flusher()
        with self._lock.get_lock():
            self._check_result(library.curlew_append_stamp(self._handle, c_stamp, event_id))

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
            raise OSError(error_number, os.strerror(error_number), self._path)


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


class ExitFlusher:
    """Flushes when atexit releases this object, even if it was registered too late for a call.

    On newer Python versions, a forked multiprocessing worker releases the inherited exit handlers
    at its start, and runs its own between threading._shutdown() and os._exit().
    """

    def __init__(self) -> None:
        self._process_id = os.getpid()

    def __call__(self) -> None:
        """atexit requires a callable."""

    def __del__(self) -> None:
        if self._process_id == os.getpid():
            flush_writers()
        else:
            register_exit_flusher.cache_clear()


@functools.cache
def register_exit_flusher() -> None:
    if not sys.is_finalizing():
        atexit.register(ExitFlusher())


class FlushingLock:
    """Flushes before it acquires `lock`, which all workers of a pool and terminate() need."""

    def __init__(self, lock: AbstractContextManager[bool]) -> None:
        self._lock = lock

    def __enter__(self) -> None:
        flush_writers()
        self._lock.__enter__()

    def __exit__(self, *exception_info: object) -> None:
        self._lock.__exit__(None, None, None)


def install_pool_result_hook() -> None:
    """Makes a worker of multiprocessing.Pool flush before each result. Later calls do nothing.

    The parent may send SIGTERM as soon as it has the result, as Pool.__exit__() does.
    """
    # An import of multiprocessing's modules could change the order of the exit handlers.
    process = getattr(sys.modules.get("multiprocessing.process"), "_current_process", None)
    if process is None:
        return
    if hasattr(process, "_inheriting"):
        defer_pool_result_hook()
    elif getattr(getattr(process, "_target", None), "__module__", None) == "multiprocessing.pool":
        result_queue = process._args[1]
        if not isinstance(result_queue._wlock, FlushingLock):
            result_queue._wlock = FlushingLock(result_queue._wlock)


@functools.cache
def defer_pool_result_hook() -> None:
    """A spawned worker imports the main module before it has its Process object and queues."""
    process_class = sys.modules["multiprocessing.process"].BaseProcess
    run_target = process_class.run

    def install_hook_and_run_target(process: object) -> None:
        install_pool_result_hook()
        run_target(process)

    process_class.run = install_hook_and_run_target


def install_flush_hook(module: ModuleType, function_name: str) -> None:
    """Makes each later call of the function end with flush_writers()."""
    function = getattr(module, function_name)

    def call_and_flush() -> None:
        try:
            function()
        finally:
            flush_writers()

    setattr(module, function_name, call_and_flush)


# A multiprocessing worker calls threading._shutdown(), _flush_std_streams() and os._exit(). On
# Python 3.11, the exit handlers of both modules run before the worker's threads have ended.
install_flush_hook(threading, "_shutdown")
if getattr(sys.modules.get("multiprocessing.process"), "_parent_process", None):
    # This worker's main thread may already be inside threading._shutdown().
    install_flush_hook(sys.modules["multiprocessing.util"], "_flush_std_streams")
