"""A loopback relay that cuts off a client without privileges."""

import contextlib
import select
import socket
import threading
from dataclasses import dataclass

from check_promises.workload.servers import Address
from check_promises.workload.session import POLL_INTERVAL_S, Session

_STREAM_BUFFER_SIZE = 65_536


@dataclass
class Link:
    """The current faults of the relays that share it."""

    is_cut: bool = False  # Requests arrive, and replies are lost.


def start_tcp_relay(session: Session, server: Address, link: Link) -> Address:
    """Returns an address that relays connections to `server`. A lost reply ends a connection."""
    listener = socket.create_server(("127.0.0.1", 0))

    def relay_connection(client: socket.socket) -> None:
        with client, contextlib.suppress(OSError), socket.create_connection(server) as upstream:
            while True:
                for source in select.select([client, upstream], [], [])[0]:
                    data = source.recv(_STREAM_BUFFER_SIZE)
                    if not data or (source is upstream and link.is_cut):
                        return
                    (upstream if source is client else client).sendall(data)

    def accept_connections() -> None:
        with listener:
            while True:
                session.raise_if_stopped()
                if select.select([listener], [], [], POLL_INTERVAL_S)[0]:
                    client, _ = listener.accept()
                    threading.Thread(target=relay_connection, args=[client], daemon=True).start()

    address: Address = listener.getsockname()
    session.start_task("TCP relay", accept_connections, is_service=True)
    return address
