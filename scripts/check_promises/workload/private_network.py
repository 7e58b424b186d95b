"""Loopback servers of one host, behind paths whose one-way delays the host's steps control."""

import math
import select
import socket
import time
from dataclasses import dataclass

from ntp_packet import decode_packet, open_server_socket, receive_datagram

from check_promises.workload.lies import LieCounter, Request
from check_promises.workload.servers import SERVER_COUNT, Address
from check_promises.workload.session import POLL_INTERVAL_S, Session

# The liars are near, and inside the intervals of the honest servers, so no vote rejects them.
LIE = "inside-bound"
HONEST_DELAY_US = 500
_LIAR_DELAY_US = 20
_LIAR_ERROR_US = 400
_QUEUE_CORRELATION_S = 2
_SAWTOOTH_PERIOD_S = 1.7


@dataclass
class Server:
    address: Address
    delay_us: int  # In each direction.
    error_us: int
    root_dispersion: int = 0  # In NTP's unit of 15.26 us.


class PrivateNetwork:
    """All paths share one link, which adds the delays below."""

    def __init__(self, session: Session, name: str) -> None:
        self.forward_detour_us = 0
        self.reverse_detour_us = 0
        self.queue_scale_us = 0  # Of the queue in each direction, which is correlated in time.
        self.sawtooth_peak_us = 0  # Of the forward queue that a TCP flow fills.
        self._session = session
        self._generator = session.make_random(f"{name} network")
        self._lie_counter = LieCounter(session.recorder)
        self._queue_levels = [0.0, 0.0]
        self._queue_time_s = 0.0
        self._servers: dict[socket.socket, Server] = {}
        self.liars = [self._add_server(_LIAR_DELAY_US, _LIAR_ERROR_US) for _ in range(SERVER_COUNT)]
        self.honest_servers = [
            self._add_server(HONEST_DELAY_US + 10 * index, 0) for index in range(2 * SERVER_COUNT)
        ]
        session.start_task(f"{name} network", self._serve_requests, is_service=True)

    def get_addresses(self, liar_count: int, server_count: int = SERVER_COUNT) -> list[Address]:
        servers = self.liars[:liar_count] + self.honest_servers
        return [server.address for server in servers[:server_count]]

    def _add_server(self, delay_us: int, error_us: int) -> Server:
        listener = open_server_socket("127.0.0.1", 0)
        self._servers[listener] = Server(listener.getsockname(), delay_us, error_us)
        return self._servers[listener]

    def _draw_delays_us(self, server: Server, time_s: float) -> tuple[float, float]:
        decay = math.exp(-abs(time_s - self._queue_time_s) / _QUEUE_CORRELATION_S)
        self._queue_time_s = time_s
        self._queue_levels = [
            self._generator.gauss(decay * level, math.sqrt(1 - decay**2))
            for level in self._queue_levels
        ]
        forward_us, reverse_us = (
            server.delay_us + self.queue_scale_us * max(level, 0) for level in self._queue_levels
        )
        forward_us += self.sawtooth_peak_us * (time_s / _SAWTOOTH_PERIOD_S % 1)
        return forward_us + self.forward_detour_us, reverse_us + self.reverse_detour_us

    def _serve_requests(self) -> None:
        while True:
            self._session.raise_if_stopped()
            for listener in select.select(list(self._servers), [], [], POLL_INTERVAL_S)[0]:
                self._answer_request(listener)

    def _answer_request(self, listener: socket.socket) -> None:
        """The timestamps show the drawn delays. Any further wait counts as residence time."""
        datagram, receive_ns, client = receive_datagram(listener)
        if not (packet := decode_packet(datagram)):
            return
        server = self._servers[listener]
        forward_us, reverse_us = self._draw_delays_us(server, receive_ns / 1e9)
        time.sleep((forward_us + reverse_us) / 1e6)
        reply = Request(packet.transmit, receive_ns, 0, 0, self._generator).make_reply(
            server.error_us + (forward_us - reverse_us) / 2, -(forward_us + reverse_us) / 2
        )
        listener.sendto(reply._replace(root_dispersion=server.root_dispersion).encode(), client)
        if server.error_us:
            self._lie_counter.count_reply(LIE)
