"""Owns the objects of libcurlew across copies, threads, signal handlers and fork()."""

import ctypes
import os
import threading
import weakref

FORK_LOCK_TIMEOUT_S = 1.0


class Handle:
    """Holds a pointer. Copies of a public object share it, so finalizers attach to the handle."""

    def __init__(self) -> None:
        self.pointer = ctypes.c_void_p()


class LockedHandle(Handle):
    """A handle of an object that is not thread-safe. Each call must hold `lock`.

    The lock is reentrant, because Python runs a signal handler in the thread that may hold it,
    though never inside a C call. fork() waits for it, so that the child has a consistent object.
    """

    def __init__(self) -> None:
        super().__init__()
        self.lock = threading.RLock()
        with registry_lock:
            locked_handles.add(self)


class ForkState(threading.local):
    def __init__(self) -> None:
        self.held_locks: list[threading.RLock] = []


registry_lock = threading.RLock()
locked_handles: weakref.WeakSet[LockedHandle] = weakref.WeakSet()
fork_state = ForkState()


def list_locked_handles() -> list[LockedHandle]:
    with registry_lock:
        return list(locked_handles)


def try_acquire_locks() -> bool:
    registry_lock.acquire()
    fork_state.held_locks.append(registry_lock)
    for handle in list_locked_handles():
        if not handle.lock.acquire(timeout=FORK_LOCK_TIMEOUT_S):
            return False
        fork_state.held_locks.append(handle.lock)
    return True


def release_locks() -> None:
    while fork_state.held_locks:
        fork_state.held_locks.pop().release()


def acquire_locks() -> None:
    # A signal handler can wait for one of the acquired locks while its thread holds the next one.
    while not try_acquire_locks():
        release_locks()


os.register_at_fork(
    before=acquire_locks, after_in_parent=release_locks, after_in_child=release_locks
)
