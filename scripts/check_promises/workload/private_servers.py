"""Answers on the sockets of a PrivateNetwork.

Under CPU load, the workload's own interpreter would add milliseconds to every round trip.
"""

import ctypes
import json
import math
import mmap
import random
import select
import socket
import sys
import time
from pathlib import Path

from ntp_packet import decode_packet, receive_datagram

from check_promises.record import Recorder
from check_promises.workload.lies import LieCounter, Request
from check_promises.workload.private_network import LIE, Conditions, Server

_QUEUE_CORRELATION_S = 2
_SAWTOOTH_PERIOD_S = 1.7


class Responder:
    def __init__(self, conditions: Conditions, recorder: Recorder, seed: int) -> None:
        self._conditions = conditions
        self._generator = random.Random(f"{seed} {recorder.name}")
        self._lie_counter = LieCounter(recorder)
        self._queue_levels = [0.0, 0.0]
        self._queue_time_s = 0.0

    def answer_request(self, listener: socket.socket, server: Server) -> None:
        """The timestamps show the drawn delays. Any further wait counts as residence time."""
        datagram, receive_ns, client = receive_datagram(listener)
        if not (packet := decode_packet(datagram)):
            return
        forward_us, reverse_us = self._draw_delays_us(server, receive_ns / 1e9)
        time.sleep((forward_us + reverse_us) / 1e6)
        root_dispersion = self._conditions.liar_root_dispersion if server.error_us else 0
        reply = Request(packet.transmit, receive_ns, 0, 0, self._generator).make_reply(
            server.error_us + (forward_us - reverse_us) / 2, -(forward_us + reverse_us) / 2
        )
        listener.sendto(reply._replace(root_dispersion=root_dispersion).encode(), client)
        if server.error_us:
            self._lie_counter.count_reply(LIE)

    def _draw_delays_us(self, server: Server, time_s: float) -> tuple[float, float]:
        conditions = self._conditions
        decay = math.exp(-abs(time_s - self._queue_time_s) / _QUEUE_CORRELATION_S)
        self._queue_time_s = time_s
        self._queue_levels = [
            self._generator.gauss(decay * level, math.sqrt(1 - decay**2))
            for level in self._queue_levels
        ]
        forward_us, reverse_us = (
            server.delay_us + conditions.queue_scale_us * max(level, 0)
            for level in self._queue_levels
        )
        forward_us += conditions.sawtooth_peak_us * (time_s / _SAWTOOTH_PERIOD_S % 1)
        return forward_us + conditions.forward_detour_us, reverse_us + conditions.reverse_detour_us


def main() -> None:
    record_directory, name, seed, memory_descriptor, rows = json.loads(sys.argv[1])
    conditions = Conditions.from_buffer(mmap.mmap(memory_descriptor, ctypes.sizeof(Conditions)))
    responder = Responder(conditions, Recorder(Path(record_directory), name), seed)
    servers = {
        socket.socket(fileno=server.descriptor): server for server in map(Server._make, rows)
    }
    while True:
        for listener in select.select(list(servers), [], [])[0]:
            responder.answer_request(listener, servers[listener])


if __name__ == "__main__":
    main()
