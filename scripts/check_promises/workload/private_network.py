"""Loopback servers of one host, behind paths whose one-way delays the host's steps control."""

import ctypes
import socket
from typing import NamedTuple

from ntp_packet import open_server_socket

from check_promises.workload.servers import SERVER_COUNT, Address
from check_promises.workload.session import Session
from check_promises.workload.shared_memory import create_structure, start_child_service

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
    honest_index: int | None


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
        # A fleet polls as the host does, so each of its requests keeps a server busy for long.
        ("overloaded_server_count", ctypes.c_int),  # The first honest servers.
        ("service_time_ms", ctypes.c_int),
        ("stamps_on_arrival", ctypes.c_bool),  # Otherwise when the request leaves the queue.
        ("request_counts", ctypes.c_int * (2 * SERVER_COUNT)),  # For each honest server.
    )


class PrivateNetwork:
    def __init__(self, session: Session, name: str) -> None:
        self._sockets: list[socket.socket] = []
        self.conditions, descriptor = create_structure(Conditions)
        self.liars = [self._add_server(_LIAR_DELAY_US, LIAR_ERROR_US) for _ in range(SERVER_COUNT)]
        self.honest_servers = [
            self._add_server(HONEST_DELAY_US + 10 * index, 0, index)
            for index in range(2 * SERVER_COUNT)
        ]
        servers = self.liars + self.honest_servers
        arguments = [str(session.recorder.directory), name, session.seed, servers]
        start_child_service(session, "private_servers", descriptor, self._sockets, arguments)

    def get_addresses(self, liar_count: int, server_count: int = SERVER_COUNT) -> list[Address]:
        servers = self.liars[:liar_count] + self.honest_servers
        return [server.address for server in servers[:server_count]]

    def _add_server(self, delay_us: int, error_us: int, honest_index: int | None = None) -> Server:
        self._sockets.append(listener := open_server_socket("127.0.0.1", 0))
        return Server(listener.getsockname(), listener.fileno(), delay_us, error_us, honest_index)
