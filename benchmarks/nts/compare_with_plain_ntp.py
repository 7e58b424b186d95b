"""Runs each client with and without NTS at the same time, against the same six chronyd servers."""

import argparse
import contextlib
import json
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import curlew
from chrony import TOOLS_DIRECTORY, Chronyd
from nts_servers import CertificateAuthority
from programs import build_command, read_cpu_seconds, run_program, wait_until
from targets import format_target
from topology import SERVER_ADDRESSES, Namespace, build_single_path

WARMUP_S = 60
PROBE_INTERVAL_S = 0.2


def start_chronyd(namespace: Namespace, directory: Path, *directives: str) -> Chronyd:
    directory.mkdir(mode=0o700)
    socket_path = directory / "command.sock"
    process = namespace.start_process(
        *(TOOLS_DIRECTORY / "sbin/chronyd", "-x", "-d", "-L", "2", "-u", "root", "cmdport 0"),
        *(f"bindcmdaddress {socket_path}", f"pidfile {directory}/pid", *directives),
    )
    wait_until(socket_path.exists, "chronyd")
    return Chronyd(process.pid, socket_path)


class CurlewClient:
    name = "curlewd"

    def __init__(self, namespace: Namespace, directory: Path, authority: Path | None) -> None:
        lines = ['state_dir = "state"', 'runtime_dir = "run"', 'log_level = "warn"']
        lines += [f'nts_trusted_certificates = "{authority}"'] if authority else []
        for address in SERVER_ADDRESSES:
            lines += [
                "[[server]]",
                f'address = "{address}"',
                f"nts = {json.dumps(bool(authority))}",
            ]
        directory.mkdir()
        (directory / "curlewd.toml").write_text("\n".join(lines))
        command = build_command("curlewd", "--config", directory / "curlewd.toml")
        self.process_id = namespace.start_process(*command).pid
        self._runtime_directory = directory / "run"
        wait_until((self._runtime_directory / "status").exists, "curlewd")
        self._clock = curlew.Clock(self._runtime_directory)

    def count_exchanges(self) -> int:
        result = run_program(
            "curlewctl", "--runtime-dir", self._runtime_directory, "status", "--json"
        )
        return int(json.loads(result.stdout)["request_count"])

    def read_bound_us(self) -> float:
        stamp = self._clock.now()
        if stamp is None:
            return float("inf")
        return max(stamp.latest_ns - stamp.time_ns, stamp.time_ns - stamp.earliest_ns) / 1e3


class ChronyClient:
    name = "chronyd"

    def __init__(self, namespace: Namespace, directory: Path, authority: Path | None) -> None:
        options = "minpoll 0 maxpoll 0 xleave extfield F323" + (" nts" if authority else "")
        directives = [f"server {address} {options}" for address in SERVER_ADDRESSES]
        directives += [f"ntstrustedcerts {authority}", "nosystemcert"] if authority else []
        self._chronyd = start_chronyd(namespace, directory, "port 0", *directives)
        self.process_id = self._chronyd.process_id

    def count_exchanges(self) -> int:
        reports = (self._chronyd.query_fields(f"ntpdata {address}") for address in SERVER_ADDRESSES)
        return sum(int(report["Total valid RX"]) for report in reports)


def measure_clients(namespace: Namespace, directory: Path, arguments: argparse.Namespace) -> None:
    kinds: list[type[CurlewClient | ChronyClient]] = [CurlewClient, ChronyClient]
    clients = [
        (uses_nts, kind(namespace, directory / f"{kind.name}-{index}-{uses_nts}", authority))
        for index in range(arguments.hosts)
        for kind in kinds
        for uses_nts, authority in ((False, None), (True, directory / "authority.pem"))
    ]
    time.sleep(WARMUP_S)
    start_counts = [client.count_exchanges() for _, client in clients]
    start_times = [read_cpu_seconds(client.process_id) for _, client in clients]
    bounds_us: dict[CurlewClient, list[float]] = defaultdict(list)
    for _ in range(round(arguments.duration / PROBE_INTERVAL_S)):
        time.sleep(PROBE_INTERVAL_S)
        for _, client in clients:
            if isinstance(client, CurlewClient):
                bounds_us[client].append(client.read_bound_us())

    figures: dict[tuple[str, bool], list[float]] = defaultdict(list)
    for (uses_nts, client), count, seconds in zip(clients, start_counts, start_times, strict=True):
        cpu_us = 1e6 * (read_cpu_seconds(client.process_id) - seconds)
        cpu_name = f"{client.name} CPU time of an exchange"
        figures[cpu_name, uses_nts].append(cpu_us / (client.count_exchanges() - count))
        if isinstance(client, CurlewClient):
            figures["curlewd median bound", uses_nts].append(statistics.median(bounds_us[client]))
    print_figures(figures)


def print_figures(figures: dict[tuple[str, bool], list[float]]) -> None:
    def format_values(values: list[float]) -> str:
        return f"{statistics.median(values):.2f} us ({min(values):.2f} to {max(values):.2f})"

    for name in sorted({name for name, _ in figures}):
        plain, nts = figures[name, False], figures[name, True]
        added_us = statistics.median(nts) - statistics.median(plain)
        target = format_target(added_us, "<=", 2) if "bound" in name else ""
        print(f"{name}: plain {format_values(plain)}, NTS {format_values(nts)},", end=" ")
        print(f"added {added_us:.2f} us", target)


def main() -> None:
    parser = argparse.ArgumentParser(prog="run.sh", description=__doc__)
    parser.add_argument("--hosts", type=int, default=5, help="daemons of each kind (default 5)")
    parser.add_argument("--duration", type=int, default=120, help="scored seconds (default 120)")
    arguments = parser.parse_args()
    if min(arguments.hosts, arguments.duration) < 1:
        parser.error("--hosts and --duration must be positive")
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="curlew-nts-")))
        hosts, servers = build_single_path(stack, queue_ms=2)
        authority = CertificateAuthority(directory / "authority.pem")
        directives = authority.issue_certificate(directory / "server.pem", tuple(SERVER_ADDRESSES))
        for address in SERVER_ADDRESSES:
            options = (f"bindaddress {address}", "allow 192.0.2.0/24", "local stratum 1")
            start_chronyd(servers, directory / address, *options, *directives)
        measure_clients(hosts, directory, arguments)


if __name__ == "__main__":
    main()
