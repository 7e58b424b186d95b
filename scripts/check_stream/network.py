"""Proxies that cut off single links."""

import contextlib
import multiprocessing
import select
import socket
import threading
import time
from collections.abc import Callable, Iterator

Address = tuple[str, int]
Link = tuple[str, str]


def start_thread(function: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


class Network:
    """The proxies run in a child process, so that the rules cannot delay them."""

    def __init__(self, server_addresses: dict[Link, Address]) -> None:
        """Forks, so the caller must have no other thread."""
        context = multiprocessing.get_context("fork")
        self.server_addresses = server_addresses
        self.cut_counts = {link: context.Value("i") for link in server_addresses}
        listeners = {link: socket.create_server(("127.0.0.1", 0)) for link in server_addresses}
        self.urls = {
            link: f"https://127.0.0.1:{listener.getsockname()[1]}/"
            for link, listener in listeners.items()
        }
        context.Process(target=self.run_proxies, args=[listeners], daemon=True).start()

    @contextlib.contextmanager
    def cut_links(self, links: list[Link]) -> Iterator[None]:
        """A link that is cut accepts connections, and forwards nothing."""
        self.add_to_cut_counts(links, 1)
        yield
        self.add_to_cut_counts(links, -1)

    def add_to_cut_counts(self, links: list[Link], increment: int) -> None:
        for link in links:
            with self.cut_counts[link].get_lock():
                self.cut_counts[link].get_obj().value += increment

    def run_proxies(self, listeners: dict[Link, socket.socket]) -> None:
        def accept_connections(link: Link) -> None:
            while True:
                client, _ = listeners[link].accept()
                start_thread(self.forward_bytes, link, client, self.server_addresses[link])

        for link in listeners:
            start_thread(accept_connections, link)
        if parent := multiprocessing.parent_process():
            parent.join()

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
        while self.cut_counts[link].get_obj().value:
            time.sleep(0.05)
