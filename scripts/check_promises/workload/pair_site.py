"""Sites in which a daemon, its relay, its PTP server and its stamp writer fail in pairs.

The daemon polls two liars, two honest servers, the relay and the PTP server.
"""

import contextlib
import signal
from collections.abc import Iterator
from dataclasses import replace
from functools import cached_property, partial

import programs
from fault_pairs import Pair, apply_pair

from check_promises.checks.fault_coverage import REQUIRED_PAIRS, get_process
from check_promises.workload import configuration_steps, private_network, ptp_host
from check_promises.workload import host_steps as steps
from check_promises.workload.configuration import ROUTE_FLOORS, Configuration
from check_promises.workload.host import Host, HostPlan
from check_promises.workload.relay_site import RelayHost
from check_promises.workload.servers import Address, ServerPorts, draw_loopback_address
from check_promises.workload.session import Session
from check_promises.workload.udp_relay import start_udp_relay

_RELAY_PORT = 9400
_DISK_STEPS = {
    "kill": steps.keep_disk,
    "old disk": steps.restore_disk,
    "empty disk": steps.empty_disk,
}
# "quiet_direction" carries no bound through a detour within about 40 s of a start.
_LEARNING_DURATION_S = 45
_LOST_DISK_DURATION_S = 10
_SHORT_FORM_PAIR_COUNT = 3
_DAEMON_DISK_FAULTS = ("daemon old disk", "daemon empty disk")


class SiteRelay(RelayHost):
    @cached_property
    def _address(self) -> Address:
        return draw_loopback_address(), _RELAY_PORT

    def get_address(self) -> Address:
        return self._address


class SiteHost(ptp_host.PtpHost):
    relay: SiteRelay

    def power_on(self) -> None:
        self.relay.add_to_record()
        self.resources.callback(self.relay.shut_down)
        self.relay.power_on()
        super().power_on()

    def _make_configuration(self, ports: ServerPorts) -> Configuration:
        self.relay = SiteRelay(
            self.session, replace(self.plan, name=f"{self.plan.name}-relay"), ports
        )
        address = start_udp_relay(self.session, self.relay.get_address(), self.link_descriptor)
        configuration = super()._make_configuration(ports)
        configuration.servers[-2] = {"name": "relay", "address": "{}:{}".format(*address)}
        return configuration


def list_plans(session: Session, is_full: bool) -> list[HostPlan]:
    """The full form spreads all pairs over four sites for each value of `route_floors`.

    Two of them are behind a detour. A daemon without its disk could not answer again in it, so each
    of those two has one such pair, which is its last.
    """
    plans = []
    for name, value in ROUTE_FLOORS.items():
        pairs = session.make_random(f"pairs {name}").sample(REQUIRED_PAIRS, len(REQUIRED_PAIRS))
        sites = [(pairs[:_SHORT_FORM_PAIR_COUNT], False)]
        if is_full:
            pairs.sort(key=lambda pair: any(map(_replaces_daemon_disk, pair)))
            detour_count = len(pairs) * 2 // 5
            sites = [(pairs[index:detour_count:2], True) for index in range(2)]
            for (site_pairs, _), fault in zip(sites, _DAEMON_DISK_FAULTS, strict=True):
                site_pairs.append(next(pair for pair in pairs if fault in pair))
            sites += [(pairs[detour_count + index :: 2], False) for index in range(2)]
        plans += [
            HostPlan(
                f"pairs-{name}{index}",
                private_network.LIE,
                [partial(_apply_pairs, pairs=site_pairs, has_detour=has_detour)],
                route_floors=value,
                host_type=SiteHost,
                repeats_steps=False,
            )
            for index, (site_pairs, has_detour) in enumerate(sites)
        ]
    return plans


def _replaces_daemon_disk(fault: str) -> bool:
    return fault in _DAEMON_DISK_FAULTS


def _apply_pairs(host: Host, pairs: list[Pair], has_detour: bool) -> None:
    assert isinstance(host, SiteHost)
    for node in (host.relay, host):
        configuration_steps.declare_honest_delays(node)
        steps.back_up_disk(node)
    if has_detour:
        configuration_steps.start_long_detour(host, _LEARNING_DURATION_S)
    for pair in pairs if has_detour else host.generator.sample(pairs, len(pairs)):
        # A fault of a source that the daemon does not use would exercise nothing.
        ptp_host.wait_for_source(host, "relay")
        ptp_host.wait_for_source(host, "ptp")
        if not has_detour:
            steps.serve_time(host, 0.5)
        apply_pair(
            [_apply_fault(host, fault) for fault in pair], host.generator, host.session.sleep
        )
        steps.serve_time(host.relay, 0)
    if has_detour:
        host.session.sleep(_LOST_DISK_DURATION_S)
    host.network.conditions.forward_detour_us = host.network.conditions.reverse_detour_us = 0


@contextlib.contextmanager
def _apply_fault(host: SiteHost, fault: str) -> Iterator[None]:
    component, kind = fault.split(" ", 1)
    if component == "PTP":
        context = ptp_host.apply_fault(host, kind)
    elif component == "writer":
        context = _disturb_writer(host, kind)
    else:
        node = host if component == "daemon" else host.relay
        context = _cut_off_node(node) if kind == "cut-off" else _stop_node(node, kind)
    with context, host.session.recorder.record_fault_period(host.name, fault, get_process(fault)):
        yield


@contextlib.contextmanager
def _disturb_writer(host: Host, kind: str) -> Iterator[None]:
    assert host.claim_probe
    if kind == "pause":
        with programs.pause_processes([host.claim_probe.pid]):
            yield
    else:
        host.stop_claim_probe(signal.SIGKILL)
        yield
        host.start_claim_probe()


@contextlib.contextmanager
def _cut_off_node(node: Host) -> Iterator[None]:
    """A relay loses only its servers, and so keeps answering."""

    def set_cut(is_cut: bool) -> None:
        node.network.conditions.is_cut = node.link.is_cut = is_cut
        if isinstance(node, SiteHost):
            node.set_ptp_link(is_cut)

    set_cut(True)
    yield
    set_cut(False)


@contextlib.contextmanager
def _stop_node(node: Host, kind: str) -> Iterator[None]:
    """In half of the faults of a relay, its `curlew-server` keeps running."""
    relay = node if isinstance(node, RelayHost) and node.generator.random() < 0.5 else None
    if kind == "pause":
        server_ids = [relay.server.pid] if relay and relay.server else []
        with programs.pause_processes([node.get_daemon_id(), *server_ids]):
            yield
        return
    node.add_fault("daemon kill")
    node.stop_daemon()
    if relay:
        relay.stop_server()
    _DISK_STEPS[kind](node)
    yield
    if relay:
        relay.start_server(relay.runtime_directory)
    node.start_daemon()
