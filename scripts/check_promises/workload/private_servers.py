"""Answers on the sockets of a PrivateNetwork."""

import json
import math
import random
import sched
import select
import socket
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from ntp_packet import Packet, decode_packet, receive_datagram

from check_promises.record import Recorder
from check_promises.true_time import is_raw_clock_selected, read_true_ns
from check_promises.workload.lies import LieCounter, Request
from check_promises.workload.private_network import LIE, Conditions, Server
from check_promises.workload.shared_memory import map_structure

_QUEUE_CORRELATION_S = 2
_SAWTOOTH_PERIOD_S = 1.7
_LINK_COUNT = 4
_MIN_PORT_COUNT = 3


class Responder:
    def __init__(self, conditions: Conditions, recorder: Recorder, seed: int) -> None:
        self._conditions = conditions
        self._generator = random.Random(f"{seed} {recorder.name}")
        self._lie_counter = LieCounter(recorder)
        self._queue_levels = [0.0, 0.0]
        self._queue_time_s = 0.0
        self._recorder = recorder
        self.scheduler = sched.scheduler()
        self._idle_times_s: dict[Server, float] = defaultdict(float)
        # By server and client address, as in RFC 9769, which ignores the port.
        self._last_replies: dict[tuple[Server, str], Packet] = {}
        self._interleaved_ports: dict[Server, set[int]] = defaultdict(set)

    def receive_request(self, listener: socket.socket, server: Server) -> None:
        datagram, receive_ns, client = receive_datagram(listener)
        if self._conditions.is_cut or not (packet := decode_packet(datagram)):
            return
        if is_raw_clock_selected():
            receive_ns = read_true_ns()
        conditions, wait_s = self._conditions, 0.0
        if server.honest_index is not None:
            conditions.request_counts[server.honest_index] += 1
            if server.honest_index < conditions.overloaded_server_count:
                now_s = time.monotonic()
                wait_s = max(0, self._idle_times_s[server] - now_s)
                self._idle_times_s[server] = now_s + wait_s + conditions.service_time_ms / 1000
                receive_ns += 0 if conditions.stamps_on_arrival else round(wait_s * 1e9)
        delays_us = self._draw_delays_us(server, client[1], receive_ns / 1e9)
        arguments = (listener, server, packet, receive_ns, client, delays_us)
        self.scheduler.enter(wait_s + sum(delays_us) / 1e6, 0, self._answer_request, arguments)

    def _answer_request(
        self,
        listener: socket.socket,
        server: Server,
        packet: Packet,
        receive_ns: int,
        client: Any,
        delays_us: tuple[float, float],
    ) -> None:
        """The timestamps show the drawn delays. Any further wait counts as residence time."""
        forward_us, reverse_us = delays_us
        # A slew of the system clock shortens a sleep.
        while (
            remaining_ns := receive_ns - read_true_ns() + int(1000 * (forward_us + reverse_us))
        ) > 0:
            time.sleep(remaining_ns / 1e9)
        root_dispersion = self._conditions.liar_root_dispersion if server.error_us else 0
        reply = Request(packet.transmit, receive_ns, 0, 0, self._generator).make_reply(
            server.error_us + (forward_us - reverse_us) / 2, -(forward_us + reverse_us) / 2
        )
        reply = reply._replace(root_dispersion=root_dispersion)
        last_reply = self._last_replies.get((server, client[0]))
        self._last_replies[server, client[0]] = reply
        if last_reply and packet.origin == last_reply.receive and packet.receive != packet.transmit:
            reply = reply._replace(origin=packet.receive, transmit=last_reply.transmit)
        listener.sendto(reply.encode(), client)
        if reply.origin != packet.transmit:
            self._count_interleaved_port(server, client[1])
        if server.error_us:
            self._lie_counter.count_reply(LIE)

    def _count_interleaved_port(self, server: Server, port: int) -> None:
        ports = self._interleaved_ports[server]
        if len(ports) < _MIN_PORT_COUNT:
            ports.add(port)
            if len(ports) == _MIN_PORT_COUNT:
                self._recorder.add_event("interleaved_path", self._recorder.name)

    def _draw_delays_us(self, server: Server, port: int, time_s: float) -> tuple[float, float]:
        conditions = self._conditions
        decay = math.exp(-abs(time_s - self._queue_time_s) / _QUEUE_CORRELATION_S)
        self._queue_time_s = time_s
        self._queue_levels = [
            self._generator.gauss(decay * level, math.sqrt(1 - decay**2))
            for level in self._queue_levels
        ]
        route_hash = random.Random(f"{conditions.route_seed} {server.address} {port}")
        forward_us, reverse_us = (
            server.delay_us
            + conditions.queue_scale_us * max(level, 0)
            + conditions.route_spread_us * route_hash.randrange(_LINK_COUNT) / (_LINK_COUNT - 1)
            for level in self._queue_levels
        )
        forward_us += conditions.sawtooth_peak_us * (time_s / _SAWTOOTH_PERIOD_S % 1)
        return forward_us + conditions.forward_detour_us, reverse_us + conditions.reverse_detour_us


def main() -> None:
    memory_descriptor, record_directory, name, seed, rows = json.loads(sys.argv[1])
    conditions = map_structure(Conditions, memory_descriptor)
    responder = Responder(conditions, Recorder(Path(record_directory), name), seed)
    servers = {
        socket.socket(fileno=descriptor): Server((host, port), descriptor, *fields)
        for (host, port), descriptor, *fields in rows
    }
    while True:
        timeout_s = responder.scheduler.run(blocking=False)
        for listener in select.select(list(servers), [], [], timeout_s)[0]:
            responder.receive_request(listener, servers[listener])


if __name__ == "__main__":
    main()
