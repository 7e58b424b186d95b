"""An NTP client that turns the reply of a relay into claims about true time."""

from collections.abc import Iterator

from ntp_packet import (
    CLIENT_FLAGS,
    Packet,
    decode_packet,
    decode_timestamp,
    open_server_socket,
    receive_datagram,
)

from check_promises.record import Claim
from check_promises.true_time import read_true_ns

_TIMEOUT_S = 0.02
_UNSYNCHRONIZED_LEAP = 3


def poll_relay(address: tuple[str, int]) -> Iterator[Claim]:
    with open_server_socket("127.0.0.1", 0) as client:
        client.settimeout(_TIMEOUT_S)
        before_ns = nonce = read_true_ns()
        request = Packet(CLIENT_FLAGS, transmit=nonce).encode()
        try:
            client.connect(address)  # Another program may still send to this ephemeral port.
            client.send(request)
            datagram, after_ns, _ = receive_datagram(client)
        except (TimeoutError, ConnectionRefusedError):
            return
    reply = decode_packet(datagram)
    if reply and reply.origin == nonce and reply.flags >> 6 != _UNSYNCHRONIZED_LEAP:
        error_ns = (reply.root_dispersion * 10**9 >> 16) + 1
        for time_ns in map(decode_timestamp, (reply.receive, reply.transmit)):
            yield Claim("relay_reply", before_ns, after_ns, time_ns - error_ns, time_ns + error_ns)
