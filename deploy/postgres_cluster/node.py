"""A node's addresses and files, and how it runs the unpacked Debian programs."""

import contextlib
import ipaddress
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

TOOLS_DIRECTORY = Path(__file__).resolve().parents[2] / "build" / "tools"
POSTGRESQL_PROGRAMS = "usr/lib/postgresql/15/bin"

# The name of the Patroni cluster, of the database and of the role that owns it.
CLUSTER_NAME = "curlew"

# PostgreSQL refuses to run as root.
UNPRIVILEGED_USER = "nobody"
UNPRIVILEGED_GROUP = "nogroup"

# Offsets from a node's port.
POSTGRESQL, PATRONI, ETCD_CLIENT, ETCD_PEER = range(4)

STOP_TIMEOUT_SECONDS = 20

# These go on PostgreSQL's command line, which overrides every file and every reload.
DURABILITY_SETTINGS = {
    "fsync": "on",
    "full_page_writes": "on",
    # Without a command, each node keeps its log segments until LogReader marks them as archived.
    "archive_mode": "always",
    "archive_command": "",
    "archive_library": "",
}


class ClusterError(Exception):
    """A failure that is reported without a traceback."""


@dataclass(frozen=True)
class Address:
    """A host name or IPv4 address, and the first of four consecutive ports."""

    host: str
    port: int

    def format_endpoint(self, service: int) -> str:
        return f"{self.host}:{self.port + service}"

    def format_url(self, service: int) -> str:
        return f"https://{self.format_endpoint(service)}"

    def is_numeric(self) -> bool:
        try:
            ipaddress.IPv4Address(self.host)
        except ValueError:
            return False
        return True

    def get_listen_address(self) -> "Address":
        # On its own machine, a host name often resolves to a loopback address.
        return self if self.is_numeric() else Address("0.0.0.0", self.port)


@dataclass
class Node:
    name: str
    address: Address
    cluster: dict[str, Address]
    directory: Path
    tools_directory: Path = TOOLS_DIRECTORY

    @property
    def data_directory(self) -> Path:
        return self.directory / "postgresql"

    def get_peers(self) -> dict[str, Address]:
        return {name: address for name, address in self.cluster.items() if name != self.name}

    def log_message(self, message: str) -> None:
        sys.stderr.write(f"{self.name}: {message}\n")

    def append_to_log(self, service_name: str, message: str) -> None:
        with (self.directory / f"{service_name}.log").open("a") as log:
            print(time.strftime("%Y-%m-%d %H:%M:%S"), message, file=log)

    def check_ports_are_free(self, *services: int) -> None:
        address = self.address.get_listen_address()
        for service in services:
            socket.create_server((address.host, address.port + service)).close()

    def create_directory(self) -> None:
        self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        assign_owner(self.directory)
        if not is_accessible(self.directory):
            raise ClusterError(f"{self.directory} is not accessible to user {UNPRIVILEGED_USER}")
        if not is_accessible(self.tools_directory):  # Such as a checkout in /root.
            self.tools_directory = self.directory / "tools"
            shutil.rmtree(self.tools_directory, ignore_errors=True)
            shutil.copytree(TOOLS_DIRECTORY / "usr", self.tools_directory / "usr", symlinks=True)

    def write_private_file(self, name: str | Path, contents: bytes) -> Path:
        """Replaces the file atomically and durably."""
        path = self.directory / name
        temporary_path = self.directory / f"{path.name}.{os.urandom(8).hex()}"
        with temporary_path.open("xb") as file:
            os.fchmod(file.fileno(), 0o600)
            assign_owner(temporary_path)
            file.write(contents)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(path)
        synchronize_directory(path.parent)
        return path

    def build_command(self, program: str, *arguments: object) -> list[str]:
        """`program` is an absolute path, or a path relative to `tools_directory`."""
        module_directory = self.tools_directory / "usr/lib/python3/dist-packages"
        return [
            *build_privilege_command(),
            *["env", "--ignore-environment", f"--chdir={self.directory}", "PATH=/usr/bin:/bin"],
            *["LC_ALL=C.UTF-8", f"HOME={self.directory}", f"PYTHONPATH={module_directory}"],
            str(self.tools_directory / program),
            *map(str, arguments),
        ]

    def run_tool(
        self, program: str, *arguments: object, input_text: str = "", timeout: float | None = None
    ) -> subprocess.CompletedProcess[str]:
        command = self.build_command(program, *arguments)
        return subprocess.run(
            command, input=input_text, capture_output=True, text=True, check=False, timeout=timeout
        )

    @contextlib.contextmanager
    def start_service(
        self, name: str, program: str, *arguments: object
    ) -> Iterator[subprocess.Popen[bytes]]:
        command = self.build_command(program, *arguments)
        with (self.directory / f"{name}.log").open("ab") as log:
            # In its own session a service does not get Ctrl-C, so services stop in reverse order.
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        try:
            yield process
        finally:
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(STOP_TIMEOUT_SECONDS)
            process.kill()
            process.wait()

    def kill_service(self, process: subprocess.Popen[bytes]) -> None:
        """Also kills the children in the service's session."""
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def synchronize_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def build_privilege_command() -> list[str]:
    """Returns a prefix that drops root privileges, and ends the program with this process."""
    command = ["setpriv", "--pdeathsig=TERM"]
    if os.geteuid() == 0:
        command += [f"--reuid={UNPRIVILEGED_USER}", f"--regid={UNPRIVILEGED_GROUP}"]
        command += ["--clear-groups"]
    return command


def assign_owner(path: Path) -> None:
    if os.geteuid() == 0:
        shutil.chown(path, UNPRIVILEGED_USER, UNPRIVILEGED_GROUP)


def is_accessible(directory: Path) -> bool:
    return subprocess.call([*build_privilege_command(), "test", "-x", directory]) == 0
