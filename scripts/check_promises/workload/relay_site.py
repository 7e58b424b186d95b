"""Relays (hosts with a `curlew-server --relay`), the hosts behind them, and their faults."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

import programs

from check_promises.workload.configuration import Configuration, make_server_tables
from check_promises.workload.host import Host, Step
from check_promises.workload.lies import LieCounter
from check_promises.workload.ptp_host import PtpHost
from check_promises.workload.relay_client import poll_relay
from check_promises.workload.servers import (
    SERVER_COUNT,
    Address,
    ServerPorts,
    draw_loopback_address,
)

LIE = "relay"
_SITE_ADDRESS = draw_loopback_address()
_BASE_PORT = 9400
_LIE_COUNT = 8


def _get_relay_address(index: int) -> Address:
    return _SITE_ADDRESS, _BASE_PORT + index


class DownstreamHost(Host):
    """Polls the six relays."""

    def _make_configuration(self, ports: ServerPorts) -> Configuration:
        tables = make_server_tables([_get_relay_address(index) for index in range(SERVER_COUNT)])
        return Configuration(tables)


class RelayHost(Host):
    """The last character of the plan's name is the relay's index."""

    server: programs.Process | None = None

    def power_on(self) -> None:
        super().power_on()
        self.start_server(self.runtime_directory)

    def power_off(self) -> None:
        self.stop_server()
        super().power_off()

    def start_server(self, runtime_directory: Path) -> None:
        command = [*self._build_command("curlew-server"), "--relay", runtime_directory]
        command += ["--threads=1", "--listen={}:{}".format(*self.get_address())]
        with (self.session.recorder.directory / f"{self.name}.log").open("a") as log:
            self.server = programs.start_process(command, stdout=log, stderr=log)

    def stop_server(self) -> None:
        if self.server:
            if self.server.poll() is not None:
                self.session.add_error(self.name, f"relay exited with {self.server.returncode}")
            programs.stop_process(self.server)
            self.server = None

    def get_address(self) -> Address:
        return _get_relay_address(int(self.plan.name[-1]))

    def _get_polled_relay(self) -> list[object]:
        return [] if tell_lie in self.plan.steps else [*self.get_address()]

    def _make_configuration(self, ports: ServerPorts) -> Configuration:
        configuration = super()._make_configuration(ports)
        configuration.top_level_keys["relay"] = True
        return configuration


class DownstreamPtpHost(PtpHost, DownstreamHost):
    """Polls five relays and a PTP server."""


class PtpRelayHost(RelayHost, PtpHost):
    """A relay whose sixth source is a PTP server."""


def disturb_relay(host: Host, fault: str, disturb_daemon: Step) -> None:
    """Applies `disturb_daemon` during `fault`: "kill" or "pause"."""
    assert isinstance(host, RelayHost)
    assert host.server
    host.add_fault(f"relay {fault}")
    if fault == "pause":
        with programs.pause_processes([host.server.pid]):
            disturb_daemon(host)
            host.session.sleep(host.generator.uniform(0, 3))
    else:
        host.stop_server()
        disturb_daemon(host)
        host.start_server(host.runtime_directory)


def cut_off_relay(host: Host, disturb_daemon: Step) -> None:
    """The relay, which must be on a private network, keeps answering without its servers."""
    host.add_fault("relay cut-off")
    host.network.conditions.is_cut = True
    host.session.sleep(host.generator.uniform(1, 4))
    disturb_daemon(host)
    host.session.sleep(host.generator.uniform(1, 4))
    host.network.conditions.is_cut = False


def tell_lie(host: Host) -> None:
    """Serves the time of a second daemon, whose six servers agree on a wrong time."""
    assert isinstance(host, RelayHost)
    with _run_wrong_daemon(host) as runtime_directory:
        host.add_fault("relay lie")
        host.stop_server()
        host.start_server(runtime_directory)
        address = host.get_address()
        lie_counter = LieCounter(host.session.recorder)

        def observe_lie() -> bool:
            return any(
                claim.get_miss_ns(claim.before_ns, claim.after_ns) > 0
                for claim in poll_relay(address)
            )

        for _ in range(_LIE_COUNT):
            host.session.wait_until(observe_lie, "a wrong reply of the relay")
            lie_counter.count_reply(LIE)
        host.session.sleep(host.generator.uniform(5, 9))
        host.stop_server()
    host.start_server(host.runtime_directory)


@contextlib.contextmanager
def _run_wrong_daemon(host: RelayHost) -> Iterator[Path]:
    directory = host.directory / "wrong"
    directory.mkdir(exist_ok=True)
    tables = make_server_tables(host.network.get_addresses(SERVER_COUNT))
    (directory / "curlewd.toml").write_text(Configuration(tables, {"relay": True}).format_toml())
    command = [programs.PROGRAM_DIRECTORY / "curlewd", "--config", directory / "curlewd.toml"]
    command += ["--state-dir", directory / "state", "--runtime-dir", directory]
    daemon = programs.start_process(command, stderr=subprocess.DEVNULL)
    try:
        yield directory
    finally:
        programs.stop_process(daemon)
