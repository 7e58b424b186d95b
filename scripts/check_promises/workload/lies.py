"""The replies of lying servers. Every liar claims stratum 1 and zero dispersion."""

import math
import random
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from ntp_packet import SERVER_FLAGS, Packet, encode_timestamp

from check_promises.record import Recorder
from check_promises.true_time import read_true_ns

# What honest servers advertise. A smaller lie cannot be told from the truth.
HONEST_ERROR_US = 30
_YEAR_US = 365 * 86_400e6
_LEAP_INSERT_FLAG = 0x40


class Request(NamedTuple):
    nonce: int
    receive_ns: int
    elapsed_s: float  # Since the first request to any server with this lie.
    liar_index: int
    generator: random.Random

    def make_reply(self, error_us: float, hidden_delay_us: float = 0) -> Packet:
        """Returns a reply that is off by `error_us`, and hides `hidden_delay_us` each way."""
        receive = encode_timestamp(self.receive_ns + round((error_us - hidden_delay_us) * 1000))
        transmit = encode_timestamp(read_true_ns() + round((error_us + hidden_delay_us) * 1000))
        return Packet(
            SERVER_FLAGS, reference=receive, origin=self.nonce, receive=receive, transmit=transmit
        )


class LieCounter:
    """Records the reply counts that are powers of two, which prove that a lie was told."""

    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self._reply_counts: Counter[str] = Counter()

    def count_reply(self, lie: str) -> None:
        self._reply_counts[lie] += 1
        if self._reply_counts[lie].bit_count() == 1:
            self._recorder.add_event("lies", lie, reply_count=self._reply_counts[lie])


def _violate_protocol(request: Request) -> Packet:
    reply = request.make_reply(300)
    return request.generator.choice(
        [
            reply._replace(flags=SERVER_FLAGS | _LEAP_INSERT_FLAG),
            reply._replace(flags=request.generator.getrandbits(8)),
            reply._replace(origin=request.generator.getrandbits(64)),
            reply._replace(receive=request.generator.getrandbits(64)),
            reply._replace(transmit=request.generator.getrandbits(64)),
            reply._replace(receive=reply.transmit, transmit=reply.receive),
            reply._replace(root_delay=2**32 - 1),
            reply._replace(stratum=0, reference_id=b"RATE"),
        ]
    )


LIES: dict[str, Callable[[Request], Packet | None]] = {
    "silent": lambda request: None,
    "offset": lambda request: request.make_reply(5000),
    "negative-offset": lambda request: request.make_reply(-5000),
    "step": lambda request: request.make_reply(200_000 * (request.elapsed_s // 15 % 2)),
    "edge": lambda request: request.make_reply(HONEST_ERROR_US, hidden_delay_us=5),
    "drift": lambda request: request.make_reply(3 * (request.elapsed_s % 100)),
    "sine": lambda request: request.make_reply(100 * math.sin(request.elapsed_s / 3)),
    "opposite": lambda request: request.make_reply(80 * (-1) ** request.liar_index),
    "noise": lambda request: request.make_reply(request.generator.gauss(0, 200)),
    "short-path": lambda request: request.make_reply(60, request.generator.uniform(0, 100)),
    "frozen": lambda request: request.make_reply(-request.elapsed_s * 1e6),
    "decades-behind": lambda request: request.make_reply(-40 * _YEAR_US),
    "year-ahead": lambda request: request.make_reply(_YEAR_US),
    "protocol": _violate_protocol,
}
