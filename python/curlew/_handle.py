"""Owns the objects of libcurlew across copies, threads, signal handlers and fork()."""

import ctypes
import os
import sys
import threading
import weakref

# A child starts with new locks, because the threads that held the old ones do not exist in it. The
# hook must be a C function: Python would run signal handlers in any other, and discard exceptions.
process_locks: "dict[int, threading.RLock]" = {}
os.register_at_fork(after_in_child=process_locks.clear)


class Handle:
    """Holds a pointer. Copies of a public object share it, so finalizers attach to the handle."""

    def __init__(self) -> None:
        self.pointer = ctypes.c_void_p()
        # The cycle collector would run the weakref finalizers before a __del__() that uses
        # `pointer`. Those of an untracked object run only once its reference count is 0.
        ctypes.pythonapi.PyObject_GC_UnTrack(ctypes.py_object(self))


class LockedHandle(Handle):
    """A handle of an object that is not thread-safe. Each call must hold `lock.get_lock()`.

    The lock is reentrant, because Python runs a signal handler in the thread that may hold it,
    though never inside a C call.
    """

    def __init__(self) -> None:
        super().__init__()
        self.lock = ProcessLock()


class ProcessLock:
    """Provides one reentrant lock in each process."""

    def __init__(self) -> None:
        key = id(self)
        weakref.finalize(self, lambda: process_locks.pop(key, None)).atexit = False

    def get_lock(self) -> "threading.RLock":
        if sys.is_finalizing():
            # No other thread runs any more, and a daemon thread may have ended with the lock.
            return threading.RLock()
        return process_locks.get(id(self)) or process_locks.setdefault(id(self), threading.RLock())
