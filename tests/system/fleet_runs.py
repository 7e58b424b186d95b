"""Runs faults on the live bench under Prometheus, and checks `curlewctl fleet` against them."""

import contextlib
import dataclasses
import json
import os
import re
import socket
import struct
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from live_bench import wait_for_children
from programs import (
    BUILD_DIRECTORY,
    SOURCE_DIRECTORY,
    find_free_port,
    run_program,
    start_program,
    wait_until,
)
from prometheus import Prometheus, start_prometheus

WARMUP_S = 3600
SERVERS = ("a1", "a2", "b1", "b2", "c1", "c2")


class IncidentKey(NamedTuple):
    cause: str
    direction: str | None
    servers: tuple[str, ...]
    hosts: frozenset[str]


@dataclasses.dataclass(frozen=True)
class Fault:
    """Scenario events, and the incident that they must give."""

    cause: str
    # Each has the TOML keys of one event, except for "at".
    events: tuple[str, ...]
    host_indexes: Sequence[int]
    servers: tuple[str, ...] = ()
    direction: str | None = None
    start_s: int = 5


class Sites:
    """Sites a, b and c, with two servers each."""

    def __init__(self, *host_counts: int) -> None:
        self.hosts = range(sum(host_counts))
        self.a = range(host_counts[0])
        self.b = range(self.a.stop, self.a.stop + host_counts[1])
        self.c = range(self.b.stop, self.hosts.stop)

    def write_scenario(
        self, path: Path, faults: Sequence[Fault], duration_s: int, is_noisy: bool
    ) -> None:
        """The network is that of storm-realistic-short, with or without its conditions."""
        text = (SOURCE_DIRECTORY / "scenarios/storm-realistic-short.toml").read_text()
        network = text[
            text.index("server = [") : text.index("event =" if is_noisy else "condition =")
        ]
        sites = ", ".join(f'{{name = "{key}", hosts = {len(getattr(self, key))}}}' for key in "abc")
        events = ",\n".join(
            f'{{at = "{WARMUP_S + fault.start_s}s", {keys}}}'
            for fault in faults
            for keys in fault.events
        )
        path.write_text(
            f'name = "fleet"\nwarmup = "{WARMUP_S}s"\nduration = "{WARMUP_S + duration_s}s"\n'
            f"site = [{sites}]\nevent = [{events}]\n{network}"
        )

    def make_detour(self, direction: str = "forward") -> Fault:
        event = f'kind = "route_change", sites = ["a"], servers = ["b1", "b2"], {direction} = "3ms"'
        return Fault("detour", (event,), self.a, ("b1", "b2"), direction)

    def make_liar(self, host_indexes: Sequence[int]) -> Fault:
        event = 'kind = "server_error", servers = ["a2"], step = "200ms"'
        return Fault("wrong_server", (event,), host_indexes, ("a2",))

    def make_cut(self) -> Fault:
        loss = 'kind = "loss", probability = 1, links = "remote"'
        events = (f'{loss}, sites = ["c"]', f'{loss}, servers = ["c1", "c2"]')
        return Fault("cut_site", events, self.c, ("c1", "c2"))

    def make_reboot(self, downtime_s: int) -> Fault:
        hosts = self.b[: max(3, len(self.b) // 2)]
        event = (
            f'kind = "restart", mode = "reboot", duration = "{downtime_s}s", '
            f"hosts = [{hosts[0]}, {hosts[-1]}]"
        )
        return Fault("mass_reboot", (event,), hosts)

    def make_overlapping_faults(self, downtime_s: int) -> list[Fault]:
        liar = self.make_liar(range(self.c.start))
        return [self.make_detour(), liar, self.make_cut(), self.make_reboot(downtime_s)]


def read_fleet_report(*arguments: object) -> Any:
    result = run_program("curlewctl", "fleet", "--json", *arguments)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def list_incident_keys(report: Any) -> set[IncidentKey]:
    return {
        IncidentKey(
            entry["cause"], entry["direction"], tuple(entry["servers"]), frozenset(entry["hosts"])
        )
        for entry in report["incidents"]
    }


@dataclasses.dataclass
class FleetRun:
    prometheus: Prometheus
    # By host index.
    exporters: list[str]
    # The bench's directory on disk, with each host's state.
    directory: Path
    # CLOCK_MONOTONIC_RAW at the end of the warmup.
    origin_s: float

    def get_elapsed_s(self) -> float:
        return time.clock_gettime(time.CLOCK_MONOTONIC_RAW) - self.origin_s

    def make_key(self, fault: Fault) -> IncidentKey:
        hosts = frozenset(self.exporters[index] for index in fault.host_indexes)
        return IncidentKey(fault.cause, fault.direction, fault.servers, hosts)

    def list_state_directories(self) -> list[Path]:
        return [self.directory / f"host-{index}/state" for index in range(len(self.exporters))]


def find_memory_directory(process_id: int) -> Path | None:
    """Returns the directory with the runtime directories of the bench that started a daemon."""
    arguments = Path(f"/proc/{process_id}/cmdline").read_text()
    match = re.search(r"/dev/shm/curlew-bench-[^/]+", arguments)
    return Path(match[0]) if match else None


@contextlib.contextmanager
def start_fleet_run(
    directory: Path,
    sites: Sites,
    faults: Sequence[Fault],
    duration_s: int,
    scrape_interval_s: int,
    is_noisy: bool = False,
    seed: int = 1,
) -> Iterator[FleetRun]:
    """The hosts' label `site` comes from their configuration."""
    scenario = directory / "scenario.toml"
    sites.write_scenario(scenario, faults, duration_s, is_noisy)
    port = find_free_port(socket.SOCK_STREAM)
    exporters = [f"127.1.{index // 250}.{index % 250 + 1}:{port}" for index in sites.hosts]
    with contextlib.ExitStack() as stack:
        prometheus = stack.enter_context(
            start_prometheus(directory, {"": exporters}, scrape_interval_s=scrape_interval_s)
        )
        bench = stack.enter_context(
            start_program(
                "curlew-bench",
                *("live", scenario, f"--seed={seed}"),
                cwd=directory,
                env=os.environ | {"TMPDIR": str(directory)},
                stdout=subprocess.DEVNULL,
                stderr=stack.enter_context((directory / "bench.log").open("w")),
            )
        )
        # After SIGTERM, the bench removes its directories.
        stack.callback(bench.wait)
        stack.callback(bench.terminate)
        daemon_id = wait_for_children(bench, "curlew-bench-daemon", len(sites.hosts))[0]
        memory_directory = wait_until(lambda: find_memory_directory(daemon_id), "a daemon")
        assert memory_directory is not None
        arguments = [
            argument
            for index, address in enumerate(exporters)
            for argument in (memory_directory / f"host-{index}", address)
        ]
        stack.enter_context(
            start_program(BUILD_DIRECTORY.resolve() / "test-bin/live_exporters", *arguments)
        )
        # Without a reboot, a counter table's last knot is a second after the end of the scenario.
        tables = [path.read_bytes() for path in memory_directory.glob("host-*/counter-table")]
        end_s = max(struct.unpack("<q", table[-16:-8])[0] for table in tables) / 1e9 - 1
        disk_directory = next(path for path in directory.glob("curlew-bench-*") if path.is_dir())
        yield FleetRun(prometheus, exporters, disk_directory, end_s - duration_s)
