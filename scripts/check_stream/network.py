"""Proxies that cut off single links."""

import contextlib
import select
import socket
import threading
import time
from collections.abc import Callable

Address = tuple[str, int]
Link = tuple[str, str]


def start_thread(function: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


class Network:
    """Its threads last until the process exits."""

    def __init__(self) -> None:
        self.cut_links: list[Link] = []  # These accept connections, and forward nothing.
        self.urls: dict[Link, str] = {}

    def add_link(self, link: Link, server_address: Address) -> None:
        listener = socket.create_server(("127.0.0.1", 0))
        self.urls[link] = f"https://127.0.0.1:{listener.getsockname()[1]}/"

        def accept_connections() -> None:
            while True:
                start_thread(self.forward_bytes, link, listener.accept()[0], server_address)

        start_thread(accept_connections)

    def forward_bytes(self, link: Link, client: socket.socket, server_address: Address) -> None:
        with contextlib.suppress(OSError), client:
            self.wait_for_link(link)
            with socket.create_connection(server_address) as server:
                ends = {end.fileno(): end for end in (client, server)}
                poller = select.poll()
                for end in ends.values():
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    poller.register(end, select.POLLIN)
                while data := (sender := ends[poller.poll()[0][0]]).recv(1 << 16):
                    self.wait_for_link(link)
                    (server if sender is client else client).sendall(data)

    def wait_for_link(self, link: Link) -> None:
        while link in self.cut_links:
            time.sleep(0.05)
