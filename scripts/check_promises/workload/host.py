"""One host: a curlewd, its directories, and the probes that read its time."""

import contextlib
import grp
import json
import os
import signal
import sys
import time
import zlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

import programs

from check_promises.workload import private_network
from check_promises.workload.audits import record_audits
from check_promises.workload.authenticated_servers import AuthenticatedServers
from check_promises.workload.configuration import Configuration, Table, make_server_tables
from check_promises.workload.runtime_files import write_counter_table, write_drifting_table
from check_promises.workload.servers import SERVER_COUNT, ServerPorts
from check_promises.workload.session import Session
from check_promises.workload.shared_memory import create_structure
from check_promises.workload.stamp_files import record_merged_events
from check_promises.workload.traces import record_replays
from check_promises.workload.udp_relay import Link, start_udp_relay

Status = dict[str, Any]
Step = Callable[["Host"], None]

_RECORDED_KEYS = (
    "loaded_calibration",
    "saved_calibration",
    "failed_save_count",
    "ticks_per_second",
)


@dataclass(frozen=True)
class HostPlan:
    name: str
    lie: str
    steps: Sequence[Step] = ()  # Without steps, the daemon runs undisturbed.
    liar_count: int = 2
    rate_ppm: int | None = None  # Selects a table counter, which can reboot, over the real one.
    has_drift: bool = False  # The table counter's rate oscillates around `rate_ppm`.
    can_suspend: bool = False  # Needs `has_drift`, whose table has a knot every few seconds.
    is_interleaved: bool | None = None  # By default, the seed selects the mode.
    has_relay: bool = False  # Its packets pass the check's own UDP relays.
    route_floors: bool | str = False  # Applies to each file that does not set route_floors.
    has_nts: bool = False  # The honest servers are then the host's own.
    has_nic_mock: bool = False  # Needs the real counter.
    trusts_nic: bool = True
    reads_per_second: int = 20_000  # For each probe.
    host_type: "type[Host] | None" = None  # A subclass of Host.
    keeps_serving: bool = False  # After its steps, until the session stops.
    repeats_steps: bool = True  # At random, while the session has time left.

    @property
    def has_private_network(self) -> bool:
        return self.lie == private_network.LIE

    @property
    def is_replayed(self) -> bool:
        """With faults, that needs a configuration that stays the same, and its liars first."""
        # Hosts with the NIC mock show journal/bug-liars-widen-short-run.md.
        return not self.steps or not (
            self.has_private_network or self.host_type or self.has_nic_mock
        )


class Host:
    """All methods must be called from one thread, whose end kills the processes."""

    def __init__(self, session: Session, plan: HostPlan, ports: ServerPorts) -> None:
        self.session = session
        self.plan = plan
        self.name = f"{session.recorder.name}.{plan.name}"
        self.generator = session.make_random(self.name)
        self.link, self.link_descriptor = create_structure(Link)
        self.directory = session.directory / self.name
        self.state_directory = self.directory / "state"
        self.runtime_directory = self.directory
        self._trace_path = self.directory / "trace.csv"
        self._daemon: programs.Process | None = None
        self._probes: list[programs.Process] = []
        self.claim_probe: programs.Process | None = None
        self._stamp_files: list[tuple[Path, programs.Process]] = []
        self._recorded_status: Status = {}
        self.directory.mkdir(exist_ok=True)
        self.resources = contextlib.ExitStack()
        self.configuration = self._make_configuration(ports)
        self.write_configuration(self.configuration)
        if plan.has_nic_mock:
            self._enable_nic_mock()

    @cached_property
    def authenticated_servers(self) -> AuthenticatedServers:
        return AuthenticatedServers(self.directory, self.resources)

    @cached_property
    def network(self) -> private_network.PrivateNetwork:
        return private_network.PrivateNetwork(self.session, self.name)

    def write_configuration(self, configuration: Configuration) -> None:
        """Replaces the file atomically, because an earlier reload may still be reading it."""
        new_path = self.directory / "curlewd.toml.new"
        keys: Table = {"route_floors": self.plan.route_floors} if self.plan.route_floors else {}
        keys |= configuration.top_level_keys
        if keys.get("route_floors"):
            self.session.recorder.add_event("route_floors_enabled", self.name)
        servers = [
            {"interleaved": True} | table
            if self._is_interleaved() and table.get("protocol", "ntp") == "ntp"
            else table
            for table in configuration.servers
        ]
        new_path.write_text(Configuration(servers, keys).format_toml())
        new_path.replace(self.directory / "curlewd.toml")

    def add_fault(self, fault: str) -> None:
        self.session.recorder.add_fault(self.name, fault)

    def get_daemon_id(self) -> int:
        assert self._daemon
        return self._daemon.pid

    def list_process_ids(self) -> list[int]:
        return [item.pid for item in (self._daemon, self.claim_probe, *self._probes) if item]

    def get_suspend_path(self) -> Path:
        """Returns the file of tests/system/suspend_mock."""
        return self.runtime_directory / "suspended-seconds"

    def add_to_record(self, is_remote: bool = False) -> None:
        recorder = self.session.recorder
        recorder.add_event(
            "host",
            self.name,
            machine=recorder.name,
            is_remote=is_remote and not self.plan.has_private_network,
            lie=self.plan.lie,
            has_faults=bool(self.plan.steps),
            route_floors=self.plan.route_floors,
            is_interleaved=self._is_interleaved(),
        )
        # A power loss may have interrupted a step with a false configuration.
        recorder.add_event("fault_model", self.name, is_met=True)

    def shut_down(self) -> None:
        """Ends the host's processes, and records what its files show."""
        with self.resources:
            self.power_off()
            self.record_stamp_files()
            self.record_audits()
            if self.plan.is_replayed:
                tables = self.configuration.servers[: min(self.plan.liar_count, 2)]
                liars = [str(table["name"]) for table in tables]
                # Each start moves the previous trace to a numbered name.
                for path in self.directory.glob(f"{self._trace_path.name}*"):
                    record_replays(self.session.recorder, self.name, path, liars)

    def power_on(self) -> None:
        """Starts the probes and the daemon in a new runtime directory."""
        self.runtime_directory = self.directory / f"run-{time.time_ns()}"
        self.runtime_directory.mkdir(mode=0o755)
        if self.plan.rate_ppm is not None:
            write_table = write_drifting_table if self.plan.has_drift else write_counter_table
            write_table(self.runtime_directory, self.plan.rate_ppm, self.generator)
        if self.plan.can_suspend:
            self.get_suspend_path().write_bytes(bytes(1))
        self.start_claim_probe()
        for _ in range(2 if self.plan.steps else 1):
            self._start_probe()
        self.start_daemon(has_new_page=True)

    def restart_probe(self) -> None:
        """The new probe opens the current page, while the other keeps its mapping."""
        programs.stop_process(self._probes.pop(), signal.SIGTERM)
        self._start_probe()

    def power_off(self) -> None:
        self.stop_daemon()
        self.stop_claim_probe(signal.SIGTERM)
        while self._probes:
            programs.stop_process(self._probes.pop(), signal.SIGTERM)

    def record_stamp_files(self) -> None:
        """Needs power_off(). The history is that of the host's current disk."""
        while self._stamp_files:
            path, writer = self._stamp_files.pop()
            is_killed = writer.returncode == -signal.SIGKILL
            recorder = self.session.recorder
            record_merged_events(recorder, self.name, path, self.state_directory, is_killed)

    def record_audits(self) -> None:
        record_audits(self.session.recorder, self.name, self.state_directory)

    def start_daemon(self, has_new_page: bool = False, sync_fault: Sequence[object] = ()) -> None:
        """`sync_fault` is a command prefix under which no save can become durable."""
        self.session.recorder.add_event(
            "daemon_start", self.name, has_new_page=has_new_page, has_sync_fault=bool(sync_fault)
        )
        command = [*sync_fault, *self._build_nic_prefix(), *self._build_command("curlewd")]
        command += ["--config", self.directory / "curlewd.toml"]
        command += ["--state-dir", self.state_directory, "--runtime-dir", self.runtime_directory]
        command += ["--trace", self._trace_path] if self.plan.is_replayed else []
        with (self.session.recorder.directory / f"{self.name}.log").open("a") as log:
            self._daemon = programs.start_process(command, stderr=log)
        self._recorded_status = {}

    def signal_daemon(self, signal_number: int) -> None:
        programs.send_signal([self.get_daemon_id()], signal_number)

    def stop_daemon(self, signal_number: int = signal.SIGKILL) -> None:
        if self._daemon:
            programs.stop_process(self._daemon, signal_number)
            self._daemon = None

    def run_curlewctl(self, command: str) -> Status:
        program = self._build_command("curlewctl")
        arguments = [*program, "--runtime-dir", self.runtime_directory, "--json", command]
        return dict(json.loads(programs.read_output(arguments, check=False)))

    def wait_for_status(self, condition: Callable[[Status], object], description: str) -> Status:
        """Returns the running daemon's first status that meets `condition`, and records changes."""
        status: Status = {}

        def poll_status() -> bool:
            for process in [self._daemon, self.claim_probe, *self._probes]:
                if process and process.poll() is not None:
                    raise RuntimeError(f"{process.args!r} exited with code {process.returncode}")
            status.clear()
            status.update(self.run_curlewctl("status"))
            if status.get("process_id") != self.get_daemon_id():
                return False
            fields = {key: status[key] for key in _RECORDED_KEYS}
            if fields != self._recorded_status:
                self.session.recorder.add_event("status", self.name, **fields)
                self._recorded_status = fields
            return bool(condition(status))

        self.session.wait_until(poll_status, description)
        return status

    def _is_interleaved(self) -> bool:
        """Consecutive seeds give each host both modes. A host has that of its control host."""
        if self.plan.is_interleaved is not None:
            return self.plan.is_interleaved
        name_hash = zlib.crc32(self.plan.name.encode()) if self.plan.steps else 1
        return (self.session.seed + name_hash) % 2 == 0

    def _start_probe(self) -> None:
        command = [*self._build_command("promise_probe"), self.runtime_directory]
        command += [self.directory / "floor", self.plan.reads_per_second]
        with self.session.recorder.make_host_path(self.name, "reads").open("x") as output:
            self._probes.append(programs.start_process(command, stdout=output))

    def start_claim_probe(self) -> None:
        stamp_path = self.directory / f"events-{time.time_ns()}.stamps"
        command = [*self._build_command(sys.executable), "-B", "-P", "-m"]
        command += ["check_promises.workload.claim_probe", self.runtime_directory]
        command += [self.session.recorder.make_host_path(self.name, "claims")]
        command += [stamp_path, *self._get_polled_relay()]
        environment = os.environ | {"LD_LIBRARY_PATH": f"{programs.PROGRAM_DIRECTORY.parent}/lib"}
        self.claim_probe = programs.start_process(command, env=environment)
        self._stamp_files.append((stamp_path, self.claim_probe))

    def stop_claim_probe(self, signal_number: int) -> None:
        if self.claim_probe:
            programs.stop_process(self.claim_probe, signal_number)
            if self.claim_probe.returncode not in (0, -signal_number):
                message = f"claim_probe exited with code {self.claim_probe.returncode}"
                self.session.add_error(self.name, message)
            self.claim_probe = None

    def _get_polled_relay(self) -> list[object]:
        """Returns the host and the port of a relay that serves this host's time, if any."""
        return []

    def _enable_nic_mock(self) -> None:
        for device in ("ptp100", "ptp101"):
            (self.directory / device).touch(0o600)
        command = [*self._build_nic_prefix(), *self._build_command("curlewctl"), "enable-nic"]
        group = grp.getgrgid(os.getgid()).gr_name
        programs.read_output([*command, self.directory / "curlewd.toml", "--group", group])

    def _build_nic_prefix(self) -> list[object]:
        """The mock's clocks are steered and stepped, and its timestamps are late, lost or wrong."""
        if not self.plan.has_nic_mock:
            return []
        return [
            "env",
            f"LD_PRELOAD={programs.PROGRAM_DIRECTORY.parent}/test-bin/libnic_mock.so",
            f"CURLEW_NIC_MOCK={self.directory}",
            "CURLEW_NIC_MOCK_FAULTS=1",
        ]

    def _build_command(self, program: str) -> list[object]:
        """Returns the command that runs `program` on this host's counter."""
        if self.plan.rate_ppm is None:
            return [programs.PROGRAM_DIRECTORY / program]
        libraries = ["lib/libcurlew_clock_preload.so"]
        libraries += ["test-bin/libsuspend_mock.so"] if self.plan.can_suspend else []
        preload = ":".join(f"{programs.PROGRAM_DIRECTORY.parent}/{name}" for name in libraries)
        return [
            "env",
            f"LD_PRELOAD={preload}",
            f"CURLEW_SUSPEND_MOCK={self.get_suspend_path()}",
            f"CURLEW_COUNTER_TABLE_DIR={self.runtime_directory}",
            programs.PROGRAM_DIRECTORY / program,
        ]

    def _make_configuration(self, ports: ServerPorts) -> Configuration:
        keys: Table = {"counter": "auto" if self.plan.rate_ppm is None else "monotonic_raw"}
        if self.plan.has_nic_mock:
            keys |= {
                "hardware_timestamps": ["mock0", "mock1"],
                "single_link": True,
                "trust_nic_clock": self.plan.trusts_nic,
                "poll_interval": "250ms",
            }
        if self.plan.has_private_network:
            addresses = self.network.get_addresses(self.plan.liar_count)
            return Configuration(make_server_tables(addresses), keys)
        addresses = ports.get_liar_addresses(self.plan.lie)[: self.plan.liar_count]
        if self.plan.has_nts:
            keys["nts_trusted_certificates"] = str(self.authenticated_servers.authority_path)
            tables = make_server_tables(addresses) + self.authenticated_servers.make_tables()
            return Configuration(tables, keys)
        addresses += ports.get_honest_addresses()[: SERVER_COUNT - self.plan.liar_count]
        if self.plan.has_relay:
            addresses = [
                start_udp_relay(self.session, server, self.link_descriptor) for server in addresses
            ]
        return Configuration(make_server_tables(addresses), keys)
