"""The time servers of one machine: a reference, honest servers under faults, and liars."""

import contextlib
import random
import selectors
import subprocess
from typing import NamedTuple

import programs
from ntp_packet import decode_packet, open_server_socket, receive_datagram

from check_promises.workload.lies import HONEST_ERROR_US, LIES, LieCounter, Request
from check_promises.workload.session import POLL_INTERVAL_S, Session

SERVER_COUNT = 6
HONEST_COUNT = 4
# Hosts save their first rate after 20 s. An earlier outage would only lengthen the run.
_FIRST_FAULT_DELAY_S = 22

Address = tuple[str, int]


def draw_loopback_address() -> str:
    """Keeps concurrent runs apart, also while a killed server's port is unbound."""
    return "127." + ".".join(str(random.randint(1, 254)) for _ in range(3))


class ServerPorts(NamedTuple):
    """The reference listens on `base_port`. The honest servers and the liars follow it."""

    host: str
    base_port: int

    def get_honest_addresses(self) -> list[Address]:
        return [(self.host, self.base_port + 1 + index) for index in range(HONEST_COUNT)]

    def get_liar_addresses(self, lie: str) -> list[Address]:
        first_port = self.base_port + 1 + HONEST_COUNT + SERVER_COUNT * list(LIES).index(lie)
        return [(self.host, first_port + index) for index in range(SERVER_COUNT)]


def start_servers(session: Session, ports: ServerPorts) -> None:
    """Runs all servers until the session stops."""
    session.start_task("honest servers", lambda: _run_honest_servers(session, ports))
    session.start_task("liars", lambda: _run_liars(session, ports))


def _start_server(address: Address) -> programs.Process:
    command = [programs.PROGRAM_DIRECTORY / "curlew-server", "--local", "--threads=1"]
    command += [f"--listen={address[0]}:{address[1]}", f"--max-error={HONEST_ERROR_US}us"]
    return programs.start_process(command, stdout=subprocess.DEVNULL)


def _run_honest_servers(session: Session, ports: ServerPorts) -> None:
    generator = session.make_random("servers")
    addresses = ports.get_honest_addresses()
    servers = [_start_server(address) for address in [*addresses, ports]]
    try:
        session.sleep(_FIRST_FAULT_DELAY_S)
        while all(server.poll() is None for server in servers):
            indexes = generator.sample(range(HONEST_COUNT), generator.randint(1, HONEST_COUNT))
            session.recorder.add_fault(f"servers {indexes}", "server kill")
            for index in indexes:
                programs.stop_process(servers[index])
            session.sleep(generator.uniform(1, 5))
            for index in indexes:
                servers[index] = _start_server(addresses[index])
            session.sleep(generator.uniform(5, 10))
            session.recorder.add_fault(f"servers {indexes}", "server pause")
            with programs.pause_processes([servers[index].pid for index in indexes]):
                session.sleep(generator.uniform(1, 5))
            session.sleep(generator.uniform(5, 10))
        raise RuntimeError("a curlew-server exited by itself")
    finally:
        for server in servers:
            programs.stop_process(server)


def _run_liars(session: Session, ports: ServerPorts) -> None:
    generator = session.make_random("liars")
    first_request_ns: dict[str, int] = {}
    lie_counter = LieCounter(session.recorder)
    with selectors.DefaultSelector() as selector, contextlib.ExitStack() as stack:
        for lie in LIES:
            for index, address in enumerate(ports.get_liar_addresses(lie)):
                listener = stack.enter_context(open_server_socket(*address))
                selector.register(listener, selectors.EVENT_READ, (listener, lie, index))
        while True:
            session.raise_if_stopped()
            for key, _ in selector.select(POLL_INTERVAL_S):
                listener, lie, index = key.data
                datagram, receive_ns, client = receive_datagram(listener)
                if not (packet := decode_packet(datagram)):
                    continue
                elapsed_s = (receive_ns - first_request_ns.setdefault(lie, receive_ns)) / 1e9
                request = Request(packet.transmit, receive_ns, elapsed_s, index, generator)
                if reply := LIES[lie](request):
                    listener.sendto(reply.encode(), client)
                    lie_counter.count_reply(lie)
