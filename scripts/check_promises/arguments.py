"""The command line."""

import argparse
import random
import re
import socket
from pathlib import Path

from check_promises.workload.servers import ServerPorts


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="check-promises.sh",
        description="Records clients under faults, and checks the record against each promise.",
    )
    commands = parser.add_subparsers(dest="command", required=True)

    def add_command(name: str, summary: str, is_role: bool = True) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=summary, description=summary)
        command.add_argument(
            "--record-dir", type=Path, required=is_role, help="receives the record and the logs"
        )
        command.add_argument(
            "--seed", type=int, default=random.getrandbits(31), help="of the faults (random)"
        )
        command.set_defaults(name=name if is_role else "local", duration=0, work_dir=None)
        return command

    def add_machine_options(command: argparse.ArgumentParser) -> None:
        command.add_argument(
            "--name", type=_parse_name, required=True, help="unique, and the same after a restart"
        )
        command.add_argument(
            "--work-dir", type=Path, required=True, help="holds the state, on the disk under test"
        )
        command.add_argument("--duration", type=float, help="seconds in which faults repeat")

    add_command("full", "one machine, with PostgreSQL (default)", is_role=False).add_argument(
        "--duration", type=float, default=160, help="seconds in which faults repeat (160)"
    )
    add_command("short", "one machine, each fault once, without PostgreSQL", is_role=False)
    add_command("planted", "show that planted violations are caught", is_role=False)

    add_command("servers", "run the time servers until SIGTERM").add_argument(
        "--listen", type=_parse_ports, required=True, metavar="HOST:PORT", help="the first port"
    )
    hosts = add_command("hosts", "run daemons and their clients")
    hosts.add_argument(
        "--servers", type=_parse_ports, required=True, metavar="HOST:PORT", help="the servers role"
    )
    add_machine_options(hosts)
    clock_hosts = add_command("clock-hosts", "run daemons whose servers ignore the system clock")
    clock_hosts.add_argument(
        "--set-system-clock",
        action="store_true",
        help="step and slew the clock of a disposable machine",
    )
    add_machine_options(clock_hosts)
    benches = add_command("benches", "run benches against a local SQLite store and PostgreSQL")
    add_machine_options(benches)
    for command in (benches, add_command("read-store", "record what PostgreSQL holds")):
        command.add_argument(
            "--results", required=True, action="append", metavar="URL", help="each PostgreSQL store"
        )
    commands.add_parser("check", help="check collected records").add_argument(
        "directories", type=Path, nargs="+", metavar="RECORD_DIR"
    )
    return parser.parse_args()


def _parse_name(text: str) -> str:
    if not re.fullmatch(r"[\w.-]+", text):
        raise argparse.ArgumentTypeError(f"expected letters, digits, '.' or '-', got {text!r}")
    return text


def _parse_ports(text: str) -> ServerPorts:
    host, _, port = text.rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) <= 65_000:
        raise argparse.ArgumentTypeError(f"expected HOST:PORT with PORT up to 65000, got {text!r}")
    try:
        return ServerPorts(socket.gethostbyname(host), int(port))
    except OSError as error:
        raise argparse.ArgumentTypeError(f"cannot resolve {host!r}: {error}") from error
