"""Usage: ptp_server HOST PORT MODE_FILE

A two-step unicast server of IEEE 1588 version 2. MODE_FILE holds the fields of a Mode as JSON.
"""

import json
import select
import socket
import struct
import sys
import time
from pathlib import Path
from typing import NamedTuple

from ntp_packet import open_server_socket, receive_datagram

LOCKED_CLASS = 6
TAI_OFFSET_S = 37

_HEADER = struct.Struct("!BBHBxHq4x10sHBb")
_REQUEST = struct.Struct("!HHBbI")
_SYNC, _DELAY_REQUEST, _FOLLOW_UP, _DELAY_RESPONSE, _ANNOUNCE, _SIGNALING = 0, 1, 8, 9, 11, 12
_REQUEST_TLV, _GRANT_TLV = 4, 5
_TWO_STEP_FLAG, _UNICAST_FLAG = 0x0200, 0x0400
_TRACEABLE_TAI_FLAGS = 0x003C
_CLOCK_IDENTITY = bytes.fromhex("020000fffe000001")
_PORT_IDENTITY_SIZE = 10


class Mode(NamedTuple):
    clock_class: int = LOCKED_CLASS
    error_us: int = 0
    is_cut: bool = False


class PtpServer:
    def __init__(self, host: str, port: int) -> None:
        self.mode = Mode()
        self.sockets = [open_server_socket(host, port), open_server_socket(host, port + 1)]
        self._port = port
        # By client and message type: the next time, the interval and the end of the grant.
        self._grants: dict[tuple[str, int], tuple[float, float, float]] = {}
        self._sequences = dict.fromkeys((_SYNC, _ANNOUNCE), 0)
        self._announced_class: int | None = None

    def answer_message(self, listener: socket.socket) -> None:
        datagram, receive_ns, (client, _) = receive_datagram(listener)
        message_type, *_, identity, sequence, _, _ = _HEADER.unpack_from(datagram)
        if message_type & 15 == _DELAY_REQUEST:
            body = self._encode_timestamp(receive_ns) + identity
            self._send_message(client, _DELAY_RESPONSE, sequence, body)
        elif message_type & 15 == _SIGNALING:
            tlvs = datagram[_HEADER.size + _PORT_IDENTITY_SIZE :]
            while len(tlvs) >= _REQUEST.size:
                tlv_type, size, type_bits, log_interval, duration_s = _REQUEST.unpack_from(tlvs)
                tlvs = tlvs[4 + size :]
                if tlv_type == _REQUEST_TLV:
                    now_s = time.monotonic()
                    self._grants[client, type_bits >> 4] = (
                        now_s,
                        2**log_interval,
                        now_s + duration_s,
                    )
                    grant = _REQUEST.pack(_GRANT_TLV, 8, type_bits, log_interval, duration_s)
                    self._send_message(client, _SIGNALING, sequence, identity + grant + b"\0\1")

    def send_due_messages(self) -> None:
        now_s = time.monotonic()
        for (client, message_type), (due_s, interval_s, end_s) in self._grants.items():
            if message_type not in self._sequences or not due_s <= now_s < end_s:
                continue
            self._grants[client, message_type] = (now_s + interval_s, interval_s, end_s)
            sequence = self._sequences[message_type] = (self._sequences[message_type] + 1) % 2**16
            if message_type == _SYNC:
                transmit_ns = time.time_ns()
                self._send_message(client, _SYNC, sequence, bytes(10))
                body = self._encode_timestamp(transmit_ns)
                self._send_message(client, _FOLLOW_UP, sequence, body)
            else:
                quality = (self.mode.clock_class, 0xFE, 0xFFFF)
                fields = (TAI_OFFSET_S, 128, *quality, 128, _CLOCK_IDENTITY, 0, 0x20)
                body = struct.pack("!10xhxBBBHB8sHB", *fields)
                self._send_message(client, _ANNOUNCE, sequence, body)
                if not self.mode.is_cut:
                    self._announced_class = self.mode.clock_class

    def _encode_timestamp(self, true_ns: int) -> bytes:
        """An unlocked mode has its error only after an Announce has reported that."""
        is_due = self._announced_class == self.mode.clock_class
        error_ns = self.mode.error_us * 1000 if is_due else 0
        seconds, nanoseconds = divmod(true_ns + error_ns, 10**9)
        return (seconds + TAI_OFFSET_S).to_bytes(6) + nanoseconds.to_bytes(4)

    def _send_message(self, client: str, message_type: int, sequence: int, body: bytes) -> None:
        flags = _UNICAST_FLAG | {_SYNC: _TWO_STEP_FLAG, _ANNOUNCE: _TRACEABLE_TAI_FLAGS}.get(
            message_type, 0
        )
        identity = _CLOCK_IDENTITY + b"\0\1"
        size = _HEADER.size + len(body)
        header = _HEADER.pack(message_type, 2, size, 0, flags, 0, identity, sequence, 5, 0)
        index = int(message_type != _SYNC)
        if not self.mode.is_cut:
            self.sockets[index].sendto(header + body, (client, self._port + index))


def main() -> None:
    host, port, mode_path = sys.argv[1:]
    server = PtpServer(host, int(port))
    while True:
        listeners = select.select(server.sockets, [], [], 0.02)[0]
        server.mode = Mode(*json.loads(Path(mode_path).read_text()))
        for listener in listeners:
            server.answer_message(listener)
        server.send_due_messages()


if __name__ == "__main__":
    main()
