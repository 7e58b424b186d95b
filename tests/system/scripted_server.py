"""A loopback NTP server whose faults a test sets while it runs."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator

from ntp_packet import (
    HEADER,
    SERVER_FLAGS,
    Packet,
    decode_packet,
    encode_timestamp,
    open_server_socket,
    receive_datagram,
)


class ScriptedServer:
    def __init__(self, host: str = "127.0.0.1", port: int = 0) -> None:
        self.offset_ns = 0
        self.is_silent = False
        self.forward_delay_ns = self.reverse_delay_ns = 0
        # Adds to the delay of a request from a source port.
        self.draw_extra_delay_ns: Callable[[int], int] = lambda _: 0
        self.extra_packets: list[bytes] = []  # Sent after each reply.
        self.drops_extension_fields = False
        # The root dispersion is 15 us.
        self.header = Packet(SERVER_FLAGS, precision=-24, root_dispersion=1, reference_id=b"TEST")
        self._socket = open_server_socket(host, port)
        self._thread = threading.Thread(target=self._serve_requests)
        self.port: int = self._socket.getsockname()[1]
        self.address = f"[{host}]:{self.port}" if ":" in host else f"{host}:{self.port}"

    def __enter__(self) -> "ScriptedServer":
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        # An empty datagram ends the thread.
        self._socket.sendto(b"", self._socket.getsockname())
        self._thread.join()
        self._socket.close()

    def _serve_requests(self) -> None:
        while True:
            datagram, receive_ns, client = receive_datagram(self._socket)
            if not (request := decode_packet(datagram)):
                return
            if self.is_silent or (self.drops_extension_fields and len(datagram) > HEADER.size):
                continue
            forward_delay_ns = self.forward_delay_ns + self.draw_extra_delay_ns(client[1])
            if round_trip_ns := forward_delay_ns + self.reverse_delay_ns:
                time.sleep(round_trip_ns / 1e9)
            receive = encode_timestamp(receive_ns + forward_delay_ns + self.offset_ns)
            transmit = encode_timestamp(time.time_ns() - self.reverse_delay_ns + self.offset_ns)
            reply = self.header._replace(
                reference=receive, origin=request.transmit, receive=receive, transmit=transmit
            )
            self._socket.sendto(reply.encode(), client)
            for packet in self.extra_packets:
                self._socket.sendto(packet, client)


@contextlib.contextmanager
def start_scripted_servers(server_count: int) -> Iterator[list[ScriptedServer]]:
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(ScriptedServer()) for _ in range(server_count)]


def get_addresses(servers: list[ScriptedServer]) -> list[str]:
    return [server.address for server in servers]
