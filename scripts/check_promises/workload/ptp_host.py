"""A host whose sixth source is its own PTP server, and that server's faults.

With two NTP liars, any wrong use of the PTP server is a third lie, which `coverage` reports.
"""

import contextlib
import json
import sys
from collections.abc import Iterator
from functools import cached_property

import programs

from check_promises.workload.configuration import Configuration
from check_promises.workload.host import Host, Step
from check_promises.workload.private_network import LIAR_ERROR_US
from check_promises.workload.ptp_server import TAI_OFFSET_S, Mode
from check_promises.workload.servers import ServerPorts, draw_loopback_address

_PORT = 9319
_LIES_US = (LIAR_ERROR_US, -5000, TAI_OFFSET_S * 10**6)
# Several Announce intervals.
_MIN_FAULT_DURATION_S = 3


class PtpHost(Host):
    ptp_server: programs.Process | None = None
    _mode = Mode()
    _is_link_cut = False

    @cached_property
    def server_address(self) -> str:
        return draw_loopback_address()

    def set_mode(self, mode: Mode) -> None:
        self._mode = mode
        new_path = self.directory / "ptp-mode.new"
        new_path.write_text(json.dumps(mode._replace(is_cut=mode.is_cut or self._is_link_cut)))
        new_path.replace(self.directory / "ptp-mode")

    def set_ptp_link(self, is_cut: bool) -> None:
        """Cuts off the host, whatever the server's own mode."""
        self._is_link_cut = is_cut
        self.set_mode(self._mode)

    def start_ptp_server(self) -> None:
        """The new server has no grants."""
        command = [sys.executable, "-B", "-P", "-m", "check_promises.workload.ptp_server"]
        self.ptp_server = programs.start_process(
            [*command, self.server_address, _PORT, self.directory / "ptp-mode"]
        )
        self.resources.callback(programs.stop_process, self.ptp_server)

    def _make_configuration(self, ports: ServerPorts) -> Configuration:
        self.set_mode(Mode())
        self.start_ptp_server()
        configuration = super()._make_configuration(ports)
        configuration.servers[-1] = {
            "name": "ptp",
            "protocol": "ptp",
            "address": f"{self.server_address}:{_PORT}",
            "source_address": draw_loopback_address(),
            "max_error": "2us",
        }
        return configuration


def wait_for_source(host: Host, name: str = "ptp") -> None:
    def is_accepted(_: object) -> bool:
        sources = host.run_curlewctl("sources")["sources"]
        return any(item["name"] == name and item["verdict"] == "accepted" for item in sources)

    host.wait_for_status(is_accepted, f"the source {name} to be accepted")


def disturb_server(host: Host, fault: str, disturb_daemon: Step) -> None:
    """Applies `disturb_daemon` during `fault`: "kill", "pause", "cut-off", "unlock" or "lie"."""
    assert isinstance(host, PtpHost)
    if fault != "lie":  # A liar need not be accepted again at once.
        wait_for_source(host)
    host.add_fault(f"PTP server {fault}")
    with apply_fault(host, fault):
        host.session.sleep(host.generator.uniform(0, _MIN_FAULT_DURATION_S))
        disturb_daemon(host)
        host.session.sleep(_MIN_FAULT_DURATION_S)


@contextlib.contextmanager
def apply_fault(host: PtpHost, fault: str) -> Iterator[None]:
    assert host.ptp_server
    if fault == "kill":
        programs.stop_process(host.ptp_server)
        yield
        host.start_ptp_server()
    elif fault == "pause":
        with programs.pause_processes([host.ptp_server.pid]):
            yield
    else:
        modes = {
            "cut-off": Mode(is_cut=True),
            "unlock": Mode(host.generator.choice([7, 52, 248]), LIAR_ERROR_US),
            "lie": Mode(error_us=host.generator.choice(_LIES_US)),
        }
        host.set_mode(modes[fault])
        yield
        host.set_mode(Mode())
