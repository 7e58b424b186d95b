"""Loopback servers of one host, behind paths whose one-way delays the host's steps control."""

import contextlib
import ctypes
import json
import mmap
import sys
import tempfile
from typing import NamedTuple

import programs
from ntp_packet import open_server_socket

from check_promises.workload.servers import SERVER_COUNT, Address
from check_promises.workload.session import Session

# The liars are near, and inside the intervals of the honest servers, so no vote rejects them.
LIE = "inside-bound"
HONEST_DELAY_US = 500
_LIAR_DELAY_US = 20
LIAR_ERROR_US = 400


class Server(NamedTuple):
    address: Address
    descriptor: int
    delay_us: int  # In each direction.
    error_us: int


class Conditions(ctypes.Structure):
    """Shared with the servers' process. The delays are those of one link that all paths cross."""

    _fields_ = (
        ("forward_detour_us", ctypes.c_int),
        ("reverse_detour_us", ctypes.c_int),
        ("queue_scale_us", ctypes.c_int),  # Of a queue in each direction, correlated in time.
        ("sawtooth_peak_us", ctypes.c_int),  # Of the forward queue that a TCP flow fills.
        ("route_spread_us", ctypes.c_int),  # Of the links that source ports are hashed over.
        ("route_seed", ctypes.c_int),  # Of that hash.
        ("liar_root_dispersion", ctypes.c_int),  # In NTP's unit of 15.26 us.
        ("is_cut", ctypes.c_bool),
    )


class PrivateNetwork:
    def __init__(self, session: Session, name: str) -> None:
        self._files = contextlib.ExitStack()
        memory = self._files.enter_context(tempfile.TemporaryFile())  # noqa: SIM115
        memory.truncate(ctypes.sizeof(Conditions))
        self.conditions = Conditions.from_buffer(mmap.mmap(memory.fileno(), 0))
        self.liars = [self._add_server(_LIAR_DELAY_US, LIAR_ERROR_US) for _ in range(SERVER_COUNT)]
        self.honest_servers = [
            self._add_server(HONEST_DELAY_US + 10 * index, 0) for index in range(2 * SERVER_COUNT)
        ]
        servers = self.liars + self.honest_servers
        arguments = [str(session.recorder.directory), name, session.seed, memory.fileno(), servers]
        command = [sys.executable, "-B", "-P", "-m", "check_promises.workload.private_servers"]
        descriptors = [memory.fileno(), *(server.descriptor for server in servers)]

        def run_servers() -> None:
            with self._files:
                process = programs.start_process(
                    [*command, json.dumps(arguments)], pass_fds=descriptors
                )
            try:
                session.sleep(None)
            finally:
                programs.stop_process(process)

        session.start_task(f"{name} network", run_servers, is_service=True)

    def get_addresses(self, liar_count: int, server_count: int = SERVER_COUNT) -> list[Address]:
        servers = self.liars[:liar_count] + self.honest_servers
        return [server.address for server in servers[:server_count]]

    def _add_server(self, delay_us: int, error_us: int) -> Server:
        listener = self._files.enter_context(open_server_socket("127.0.0.1", 0))
        return Server(listener.getsockname(), listener.fileno(), delay_us, error_us)
