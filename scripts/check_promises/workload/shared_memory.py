"""Child processes that share a ctypes structure with the workload.

Under CPU load, the workload's own interpreter would add milliseconds to every round trip.
"""

import contextlib
import ctypes
import json
import mmap
import os
import socket
import sys
from collections.abc import Sequence
from typing import TypeVar

import programs

from check_promises.workload.session import Session

Structure = TypeVar("Structure", bound=ctypes.Structure)


def create_structure(structure_type: type[Structure]) -> tuple[Structure, int]:
    """Returns a zeroed structure, and a descriptor for map_structure()."""
    descriptor = os.memfd_create(structure_type.__name__)
    os.ftruncate(descriptor, ctypes.sizeof(structure_type))
    return map_structure(structure_type, descriptor), descriptor


def map_structure(structure_type: type[Structure], descriptor: int) -> Structure:
    return structure_type.from_buffer(mmap.mmap(descriptor, 0))


def start_child_service(
    session: Session,
    module: str,
    memory_descriptor: int,
    sockets: Sequence[socket.socket],
    arguments: Sequence[object],
) -> None:
    """Runs `module` until the session stops. Its argument is `[memory_descriptor, *arguments]`."""
    command = [sys.executable, "-B", "-P", "-m", f"check_promises.workload.{module}"]
    command.append(json.dumps([memory_descriptor, *arguments]))

    def run_child() -> None:
        with contextlib.ExitStack() as stack:
            descriptors = [stack.enter_context(item).fileno() for item in sockets]
            process = programs.start_process(command, pass_fds=[memory_descriptor, *descriptors])
        try:
            session.sleep(None)
        finally:
            if process.poll() is not None:
                session.add_error(module, f"exited with code {process.returncode}")
            programs.stop_process(process)

    session.start_task(module, run_child, is_service=True)
