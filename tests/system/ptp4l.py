"""Runs Debian's ptp4l in network namespaces, without control of any clock."""

import contextlib
import ctypes
import os
import re
import select
import socket
import struct
import subprocess
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from chrony import TOOLS_DIRECTORY
from programs import run_program, start_program, wait_until

CLONE_NEWNET = 0x4000_0000
TAI_OFFSET_S = 37
SERVER_OPTIONS = ("masterOnly 1", "unicast_listen 1", "hybrid_e2e 1", "clockClass 6")


def run_ip(arguments: str) -> None:
    subprocess.run(["ip", *arguments.split()], check=True)


class NetworkNamespace:
    """A new namespace, with a veth pair of the name `link` to the caller's."""

    def __init__(self, link: str, local_addresses: list[str], addresses: list[str]) -> None:
        self._libc = ctypes.CDLL(None)
        self._outer_descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        assert self._libc.unshare(CLONE_NEWNET) == 0
        self._descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        assert self._libc.setns(self._outer_descriptor, CLONE_NEWNET) == 0
        path = f"/proc/{os.getpid()}/fd/{self._descriptor}"
        run_ip(f"link add {link} type veth peer name {link} netns {path}")
        self._configure_link(link, local_addresses)
        with self.enter_namespace():
            self._configure_link(link, addresses)

    @staticmethod
    def _configure_link(link: str, addresses: list[str]) -> None:
        for address in addresses:
            run_ip(f"address add {address} dev {link} {'nodad' if ':' in address else ''}")
        run_ip(f"link set {link} up")
        run_ip("link set lo up")

    @contextlib.contextmanager
    def enter_namespace(self) -> Iterator[None]:
        """Programs that start in this context stay in the namespace."""
        assert self._libc.setns(self._descriptor, CLONE_NEWNET) == 0
        try:
            yield
        finally:
            assert self._libc.setns(self._outer_descriptor, CLONE_NEWNET) == 0


@dataclass
class Ptp4l:
    socket_path: Path

    def query_fields(self, command: str) -> dict[str, str]:
        """Returns the fields of pmc's response to `command`."""
        result = run_program(
            TOOLS_DIRECTORY / "sbin/pmc",
            *("-u", "-b", 0, "-s", self.socket_path, "-i", f"{self.socket_path}.pmc", command),
        )
        return dict(re.findall(r"^\t\t(\S+) +(\S+)$", result.stdout, re.MULTILINE))

    def set_grandmaster(self, clock_class: int = 6, announces_tai: bool = False) -> None:
        """With software timestamps ptp4l sends UTC, so `announces_tai` makes it 37 s wrong."""
        flag = int(announces_tai)
        command = (
            f"SET GRANDMASTER_SETTINGS_NP clockClass {clock_class} clockAccuracy 0xfe "
            f"offsetScaledLogVariance 0xffff currentUtcOffset {TAI_OFFSET_S} leap61 0 leap59 0 "
            f"currentUtcOffsetValid {flag} ptpTimescale {flag} timeTraceable 1 "
            "frequencyTraceable 1 timeSource 0x20"
        )
        wait_until(lambda: self.query_fields(command), "ptp4l's response")

    def wait_for_state(self, state: str) -> None:
        wait_until(
            lambda: self.query_fields("GET PORT_DATA_SET").get("portState") == state,
            f"ptp4l's port state {state}",
        )


@contextlib.contextmanager
def start_ptp4l(socket_path: Path, link: str, *options: str) -> Iterator[Ptp4l]:
    """Each option is a line of ptp4l's configuration file."""
    # Without free_running, even a master writes the frequency of the system clock.
    lines = ["[global]", "free_running 1", "time_stamping software", f"uds_address {socket_path}"]
    lines += ["logAnnounceInterval -1", "logSyncInterval -2", "logMinDelayReqInterval -2"]
    lines += ["announceReceiptTimeout 6", "tx_timestamp_timeout 1000", *options]
    config_path = socket_path.with_suffix(".conf")
    config_path.write_text("\n".join([*lines, ""]))
    with start_program(
        "/usr/bin/setpriv",
        *("--bounding-set=-sys_time", "--inh-caps=-sys_time", TOOLS_DIRECTORY / "sbin/ptp4l"),
        *("-q", "-f", config_path, "-i", link),
    ):
        ptp4l = Ptp4l(socket_path)
        wait_until(lambda: ptp4l.query_fields("GET PORT_DATA_SET"), "ptp4l")
        yield ptp4l


@dataclass
class LockedPortProxy:
    """Changes a free-running ptp4l's responses to those of one that disciplines a mock NIC."""

    interface_name: str
    is_tai: bool = False

    def rewrite_response(self, response: bytes) -> bytes:
        message = bytearray(response)
        (management_id,) = struct.unpack_from("!H", message, 52)
        if management_id == 0xC004:
            # The state SLAVE, hardware timestamps, and a name of five bytes.
            message[64:] = bytes([9, 1, 5]) + self.interface_name.encode()
            struct.pack_into("!H", message, 2, len(message))
            struct.pack_into("!H", message, 50, len(message) - 52)
        elif management_id == 0x2003 and self.is_tai:
            message[56] |= 0x0C
        elif management_id == 0xC000:
            # The mock's clock has no offset; ptp4l measured the latency of software timestamps.
            (ingress_ns,) = struct.unpack_from("!q", message, 62)
            ingress_ns += TAI_OFFSET_S * 10**9 if self.is_tai else 0
            struct.pack_into("!qq", message, 54, 0, ingress_ns)
        return bytes(message)

    @contextlib.contextmanager
    def serve_socket(self, path: Path, ptp4l: Ptp4l) -> Iterator[None]:
        is_stopped = threading.Event()

        def forward_messages() -> None:
            client_address = None
            while not is_stopped.is_set():
                if not select.select([proxy], [], [], 0.05)[0]:
                    continue
                message, sender = proxy.recvfrom(1500)
                with contextlib.suppress(OSError):
                    if isinstance(sender, bytes):
                        client_address = sender
                        proxy.sendto(message, str(ptp4l.socket_path))
                    elif client_address:
                        proxy.sendto(self.rewrite_response(message), client_address)

        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as proxy:
            proxy.bind(str(path))
            thread = threading.Thread(target=forward_messages)
            thread.start()
            try:
                yield
            finally:
                is_stopped.set()
                thread.join()
