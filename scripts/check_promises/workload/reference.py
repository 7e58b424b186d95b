"""Compares this machine's system clock with that of the servers' machine."""

import contextlib
import socket
import time

import ntp_packet

from check_promises.workload.servers import Address
from check_promises.workload.session import POLL_INTERVAL_S, Session

# Back-to-back exchanges keep both machines out of idle states, which shortens the round trip.
_EXCHANGES_PER_EVENT = 8


def record_clock_offsets(session: Session, reference: Address) -> None:
    """Records limits on the reference's clock minus the local one, until the session stops."""
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(POLL_INTERVAL_S)
        client.connect(reference)
        while True:
            # A partition leaves a gap in the record, across which the checks interpolate.
            with contextlib.suppress(OSError):
                limits = [_measure_offset(client) for _ in range(_EXCHANGES_PER_EVENT)]
                best = min(limits, key=lambda limit: limit["max_ns"] - limit["min_ns"])
                session.recorder.add_event("clock_offset", session.recorder.name, **best)
            session.sleep(POLL_INTERVAL_S)


def _measure_offset(client: socket.socket) -> dict[str, int]:
    send_ns = time.time_ns()
    client.send(ntp_packet.Packet(ntp_packet.CLIENT_FLAGS, transmit=send_ns).encode())
    while True:
        datagram = client.recv(ntp_packet.MAX_DATAGRAM_SIZE)
        receive_ns = time.time_ns()
        if (reply := ntp_packet.decode_packet(datagram)) and reply.origin == send_ns:
            return {
                "local_ns": receive_ns,
                "min_ns": ntp_packet.decode_timestamp(reply.transmit) - receive_ns,
                "max_ns": ntp_packet.decode_timestamp(reply.receive) - send_ns,
            }
