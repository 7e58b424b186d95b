"""The NTPv4 header of RFC 5905, and sockets that timestamp it. Shares no code with the product."""

import socket
import struct
from typing import Any, NamedTuple

HEADER = struct.Struct("!BBbbII4sQQQQ")
MAX_DATAGRAM_SIZE = 2048
CLIENT_FLAGS = 0x23  # Version 4, mode 3.
SERVER_FLAGS = 0x24
_UNIX_EPOCH_NS = 2_208_988_800 * 10**9
_ERA_NS = 2**32 * 10**9
_SO_TIMESTAMPNS = 35
_TIMESPEC = struct.Struct("ll")


class Packet(NamedTuple):
    flags: int
    stratum: int = 1
    poll: int = 0
    precision: int = -29
    root_delay: int = 0
    root_dispersion: int = 0
    reference_id: bytes = b"GPS\0"
    reference: int = 0
    origin: int = 0
    receive: int = 0
    transmit: int = 0

    def encode(self) -> bytes:
        return HEADER.pack(*self)


def decode_packet(datagram: bytes) -> Packet | None:
    return Packet(*HEADER.unpack_from(datagram)) if len(datagram) >= HEADER.size else None


def encode_timestamp(unix_ns: int) -> int:
    return ((unix_ns + _UNIX_EPOCH_NS) % _ERA_NS << 32) // 10**9


def decode_timestamp(timestamp: int) -> int:
    """Returns Unix nanoseconds from 1970 to 2106."""
    return ((timestamp * 10**9 >> 32) - _UNIX_EPOCH_NS) % _ERA_NS


def open_server_socket(host: str, port: int) -> socket.socket:
    """Returns a bound socket for `receive_datagram`."""
    server_socket = socket.socket(
        socket.AF_INET6 if ":" in host else socket.AF_INET, socket.SOCK_DGRAM
    )
    server_socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
    server_socket.bind((host, port))
    return server_socket


def receive_datagram(server_socket: socket.socket) -> tuple[bytes, int, Any]:
    """Returns the payload, the kernel's time of arrival in Unix nanoseconds, and the sender."""
    datagram, ancillary, _, sender = server_socket.recvmsg(
        MAX_DATAGRAM_SIZE, socket.CMSG_SPACE(_TIMESPEC.size)
    )
    seconds, nanoseconds = _TIMESPEC.unpack(ancillary[0][2])
    return datagram, seconds * 10**9 + nanoseconds, sender
