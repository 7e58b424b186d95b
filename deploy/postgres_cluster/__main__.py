"""Runs three PostgreSQL nodes with strict synchronous replication, on one machine or on three."""

import argparse
import contextlib
import os
import re
import secrets
import signal
import subprocess
import sys
import time
import urllib.parse
from pathlib import Path
from typing import NoReturn

from .credentials import create_credentials, derive_password
from .data_directory import BOOTSTRAP_FILE_NAME, has_data
from .etcd_member import RETRY_INTERVAL_SECONDS, EtcdMember
from .node import (
    CLUSTER_NAME,
    ETCD_PEER,
    POSTGRESQL,
    POSTGRESQL_PROGRAMS,
    Address,
    ClusterError,
    Node,
)
from .patroni_member import write_configuration
from .supervisor import Supervisor

CLUSTER_SIZE = 3
DEFAULT_NODES = "127.0.0.1:15432,127.0.0.1:15436,127.0.0.1:15440"
MIN_SECRET_LENGTH = 16
MAX_PORT = 65535

COMMANDS = """commands:
  start   run all nodes, or one with --node-index, until SIGINT or SIGTERM
  url     wait until a standby is synchronous, and print the value for --results
  status  list the nodes and their roles"""


def parse_nodes(text: str) -> dict[str, Address]:
    addresses = []
    for item in text.lower().split(","):
        match = re.fullmatch(r"([a-z0-9.-]+):([0-9]{1,5})", item.strip())
        if not match or not 0 < int(match[2]) <= MAX_PORT - ETCD_PEER:
            raise argparse.ArgumentTypeError(f"expected HOST:PORT, got {item!r}")
        host = "127.0.0.1" if match[1] == "localhost" else match[1]
        addresses.append(Address(host, int(match[2])))
    endpoints = {
        address.format_endpoint(service)
        for address in addresses
        for service in range(ETCD_PEER + 1)
    }
    if len(addresses) != CLUSTER_SIZE or len(endpoints) != CLUSTER_SIZE * (ETCD_PEER + 1):
        raise argparse.ArgumentTypeError(
            f"expected {CLUSTER_SIZE} nodes with four ports of their own each, got {text!r}"
        )
    return {f"store{index}": address for index, address in enumerate(addresses)}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="postgres-cluster.sh",
        description=__doc__,
        epilog=COMMANDS,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("command", choices=["start", "url", "status"])
    parser.add_argument("--directory", type=Path, required=True, help="holds data and logs")
    parser.add_argument(
        "--nodes",
        type=parse_nodes,
        default=DEFAULT_NODES,
        help="HOST:PORT of each node, which uses PORT to PORT+3 (default: %(default)s)",
    )
    parser.add_argument(
        "--secret-file",
        type=Path,
        help="a secret that all nodes share (default: DIRECTORY/secret, generated on one machine)",
    )
    parser.add_argument(
        "--node-index",
        type=int,
        choices=range(CLUSTER_SIZE),
        help="the node to run",
    )
    parser.add_argument(
        "--bootstrap", action="store_true", help="the node has no data, and has lost none"
    )
    parser.add_argument("--timeout", type=float, default=120, help="seconds that url waits")
    arguments = parser.parse_args()
    arguments.directory = arguments.directory.resolve()
    arguments.secret_file = arguments.secret_file or arguments.directory / "secret"
    return arguments


def read_secret(path: Path) -> bytes:
    secret = path.read_text(encoding="utf-8-sig").strip()
    if len(secret) < MIN_SECRET_LENGTH:
        raise ValueError(f"{path}: the secret needs at least {MIN_SECRET_LENGTH} characters")
    return secret.encode()


def generate_secret(path: Path) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_suffix(".new")
    with open(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_SYNC, 0o600), "w") as file:
        file.write(secrets.token_hex())
    temporary_path.replace(path)


def list_nodes(arguments: argparse.Namespace) -> list[Node]:
    return [
        Node(name, address, arguments.nodes, arguments.directory / name)
        for name, address in arguments.nodes.items()
    ]


def create_client(arguments: argparse.Namespace) -> Node:
    client = Node(
        "client", Address("127.0.0.1", 0), arguments.nodes, arguments.directory / "client"
    )
    client.create_directory()
    return client


def run_node(arguments: argparse.Namespace) -> NoReturn:
    node = list_nodes(arguments)[arguments.node_index]
    secret = read_secret(arguments.secret_file)
    node.check_ports_are_free(*range(ETCD_PEER + 1))
    node.create_directory()
    if arguments.bootstrap:
        node.write_private_file(BOOTSTRAP_FILE_NAME, b"")
    Supervisor(EtcdMember(node, create_credentials(node, secret))).run_node()


def run_all_nodes(arguments: argparse.Namespace) -> NoReturn:
    command = ["setpriv", "--pdeathsig=TERM", *sys.orig_argv]
    if not any(has_data(node.data_directory) for node in list_nodes(arguments)):
        command.append("--bootstrap")
        if not arguments.secret_file.exists():
            generate_secret(arguments.secret_file)
    read_secret(arguments.secret_file)
    processes = [
        subprocess.Popen([*command, f"--node-index={index}"]) for index in range(CLUSTER_SIZE)
    ]
    try:
        for process in processes:
            process.wait()
    finally:
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()
    raise ClusterError("all nodes exited")


def print_url(arguments: argparse.Namespace) -> None:
    deadline = time.monotonic() + arguments.timeout
    # A `start` that was just put in the background may not have generated the secret yet.
    while not arguments.secret_file.exists() and time.monotonic() < deadline:
        time.sleep(RETRY_INTERVAL_SECONDS)
    secret = read_secret(arguments.secret_file)
    password = derive_password(secret, CLUSTER_NAME)
    client = create_client(arguments)
    # A password file keeps the password out of the process list.
    password_path = client.write_private_file("pgpass", f"*:*:*:*:{password}\n".encode())
    hosts = ",".join(address.format_endpoint(POSTGRESQL) for address in arguments.nodes.values())
    url = (
        f"postgresql://{CLUSTER_NAME}@{hosts}/{CLUSTER_NAME}"
        f"?channel_binding=require&passfile={urllib.parse.quote(str(password_path))}"
    )
    etcd = EtcdMember(client, create_credentials(client, secret))
    while True:
        result = client.run_tool(
            f"{POSTGRESQL_PROGRAMS}/psql",
            f"{url}&target_session_attrs=primary&connect_timeout=3",
            *("--no-password", "--tuples-only", "--command=SHOW synchronous_standby_names"),
        )
        standby = result.stdout.strip()
        roles = etcd.read_roles(list(arguments.nodes.values())) if standby else None
        if roles and roles.standby == standby:
            print(url)
            return
        if time.monotonic() > deadline:
            cause = result.stderr.strip() or "the primary has no synchronous standby"
            raise ClusterError(f"not ready after {arguments.timeout} s: {cause}")
        time.sleep(RETRY_INTERVAL_SECONDS)


def print_status(arguments: argparse.Namespace) -> None:
    secret = read_secret(arguments.secret_file)
    client = create_client(arguments)
    credentials = create_credentials(client, secret)
    # patronictl would retry without end.
    if EtcdMember(client, credentials).read_roles(list(arguments.nodes.values())) is None:
        raise ClusterError("etcd has no quorum, or the secret is wrong")
    configuration_path = write_configuration(client, credentials)
    result = client.run_tool("usr/bin/patronictl", "-c", configuration_path, "list")
    if result.returncode != 0:
        raise ClusterError(result.stderr.strip())
    print(result.stdout, end="")


def request_stop(_signal_number: int, _frame: object) -> NoReturn:
    # A second signal would interrupt the shutdown.
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: None)
    raise KeyboardInterrupt


def start_nodes(arguments: argparse.Namespace) -> None:
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, request_stop)
    with contextlib.suppress(KeyboardInterrupt):
        (run_all_nodes if arguments.node_index is None else run_node)(arguments)


def main() -> int:
    arguments = parse_arguments()
    try:
        {"start": start_nodes, "url": print_url, "status": print_status}[arguments.command](
            arguments
        )
    except (ClusterError, OSError, ValueError) as error:
        print(f"postgres-cluster.sh: {error}", file=sys.stderr)
        return 1 if isinstance(error, ClusterError) else 2
    return 0


sys.exit(main())
