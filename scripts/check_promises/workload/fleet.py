"""The hosts of one machine, and the faults that each goes through."""

import ipaddress
import threading
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from check_promises.workload import (
    combined_steps,
    configuration_steps,
    private_network,
    ptp_host,
    relay_site,
)
from check_promises.workload import host_steps as steps
from check_promises.workload.configuration import ROUTE_FLOORS, Table
from check_promises.workload.host import Host, HostPlan, Step
from check_promises.workload.lies import LIES
from check_promises.workload.reference import record_clock_offsets
from check_promises.workload.servers import ServerPorts
from check_promises.workload.session import POLL_INTERVAL_S, Session

_BAD_DISKS = (steps.corrupt_disk, steps.empty_disk, steps.restore_disk)
_APPLY_STEPS = (configuration_steps.reload_daemon, steps.terminate_daemon)
_kill_and_delete = partial(steps.kill_daemon, change_disk=steps.delete_runtime_directory)
_MISTAKES = {
    "too-few-servers": configuration_steps.list_too_few_servers,
    "three-liars": configuration_steps.list_three_liars,
    "wrong-split": configuration_steps.declare_wrong_split,
    "small-max-error": configuration_steps.understate_server_error,
}
_correct_split = partial(configuration_steps.correct_mistake, make_mistake=_MISTAKES["wrong-split"])


def _list_route_steps(list_servers: Callable[[Host], list[Table]]) -> list[Step]:
    return [
        partial(combined_steps.change_routes, apply_file=step, list_servers=list_servers)
        for step in combined_steps.DAEMON_FAULTS
    ]


_ROUTE_STEPS = _list_route_steps(combined_steps.list_plain_servers)
_GROUP_STEPS = _list_route_steps(combined_steps.list_grouped_servers)
_NTS_STEPS = [
    partial(combined_steps.disturb_nts_servers, apply_file=step)
    for step in combined_steps.DAEMON_FAULTS
]
_NIC_STEP = combined_steps.wait_for_hardware_timestamps

_QUIET = ROUTE_FLOORS["quiet"]
_LONG_DETOUR_STEP = partial(
    configuration_steps.disturb_during_detour, daemon_faults=combined_steps.DAEMON_FAULTS
)
_kill_and_empty = partial(steps.kill_daemon, change_disk=steps.empty_disk)
_kill_and_restore = partial(steps.kill_daemon, change_disk=steps.restore_disk)


def _apply_any_fault(host: Host) -> None:
    """Needs an earlier back_up_disk()."""
    faults: list[Step] = [*combined_steps.DAEMON_FAULTS, _kill_and_empty, _kill_and_restore]
    host.generator.choice(faults)(host)


def _make_relay_plan(index: int, lie: str, relay_steps: list[Step], **fields: Any) -> HostPlan:
    fields.setdefault("host_type", relay_site.RelayHost)
    return HostPlan(f"relay{index}", lie, relay_steps, keeps_serving=True, **fields)


def _list_ptp_steps(*faults: str) -> list[Step]:
    return [
        partial(ptp_host.disturb_server, fault=fault, disturb_daemon=_apply_any_fault)
        for fault in faults
    ]


def _make_ptp_plan(name: str, faults: Sequence[str], **fields: Any) -> HostPlan:
    ptp_steps = [steps.back_up_disk, *_list_ptp_steps(*faults)]
    return HostPlan(name, private_network.LIE, ptp_steps, host_type=ptp_host.PtpHost, **fields)


_RELAY_STEPS: list[Step] = [
    steps.back_up_disk,
    *(
        partial(relay_site.disturb_relay, fault=fault, disturb_daemon=_apply_any_fault)
        for fault in ("kill", "pause")
    ),
    _apply_any_fault,
]
_CUT_OFF_STEP = partial(relay_site.cut_off_relay, disturb_daemon=_apply_any_fault)
_REBOOT_STEPS = [
    partial(steps.reboot_host, change_disk=disk) for disk in (steps.restore_disk, steps.empty_disk)
]
# Only the first two relays lie. The faults of all run at the same time.
_RELAY_SITE_PLANS = (
    _make_relay_plan(0, "edge", [relay_site.tell_lie, *_RELAY_STEPS]),
    _make_relay_plan(1, "sine", [relay_site.tell_lie, *_RELAY_STEPS]),
    _make_relay_plan(2, "short-path", [*_RELAY_STEPS, *_REBOOT_STEPS], rate_ppm=65),
    _make_relay_plan(3, "drift", [*_RELAY_STEPS, steps.pause_daemon, _kill_and_empty]),
    _make_relay_plan(
        4,
        private_network.LIE,
        [*_RELAY_STEPS, _CUT_OFF_STEP, *_list_ptp_steps("unlock")],
        host_type=relay_site.PtpRelayHost,
    ),
    _make_relay_plan(5, private_network.LIE, [_LONG_DETOUR_STEP], route_floors=True),
    HostPlan(
        "behind-relays-ptp",
        relay_site.LIE,
        [steps.back_up_disk, *_list_ptp_steps("unlock", "kill", "pause")],
        host_type=relay_site.DownstreamPtpHost,
    ),
    *(
        HostPlan(
            f"behind-relays-{name}",
            relay_site.LIE,
            [partial(steps.serve_time, duration_s=10), steps.back_up_disk, *[_apply_any_fault] * 4],
            route_floors=route_floors,
            host_type=relay_site.DownstreamHost,
        )
        for name, route_floors in ROUTE_FLOORS.items()
    ),
)

# These need no server that reads the system clock.
CLOCK_HOST_PLANS = (
    HostPlan("routes", private_network.LIE, _ROUTE_STEPS, route_floors=True, is_interleaved=True),
    HostPlan("groups", private_network.LIE, _GROUP_STEPS),
    HostPlan(
        "queues",
        private_network.LIE,
        [configuration_steps.reconfigure_during_detour],
        route_floors=True,
    ),
    HostPlan("pauses", private_network.LIE, [steps.pause_daemon, *combined_steps.DAEMON_FAULTS]),
)
HOST_PLANS = (
    *CLOCK_HOST_PLANS,
    *_RELAY_SITE_PLANS,
    _make_ptp_plan("ptp-outages", ["kill", "pause"]),
    _make_ptp_plan("ptp-unlocks", ["unlock", "cut-off"], route_floors=True),
    _make_ptp_plan("ptp-lies", ["lie"] * 3, liar_count=1, route_floors=_QUIET),
    HostPlan("routes-quiet", private_network.LIE, _ROUTE_STEPS, route_floors=_QUIET),
    *(
        HostPlan(
            f"long-detour-{name}", private_network.LIE, [_LONG_DETOUR_STEP], route_floors=value
        )
        for name, value in ROUTE_FLOORS.items()
    ),
    HostPlan("nts", "drift", _NTS_STEPS, has_nts=True),
    HostPlan("nic", "edge", [_NIC_STEP, *combined_steps.DAEMON_FAULTS], has_nic_mock=True),
    HostPlan(
        "nic-untrusted", "edge", combined_steps.DAEMON_FAULTS, has_nic_mock=True, trusts_nic=False
    ),
    HostPlan("nic-nts", "sine", [_NIC_STEP, *_NTS_STEPS], has_nts=True, has_nic_mock=True),
    HostPlan("nic-groups", private_network.LIE, [_NIC_STEP, *_GROUP_STEPS], has_nic_mock=True),
    *(HostPlan(f"liars-{lie}", lie) for lie in LIES),
    HostPlan(
        "crashes",
        "edge",
        [steps.wait_for_save, steps.pause_daemon, steps.terminate_daemon, *[steps.kill_daemon] * 8],
        reads_per_second=1_000_000,
    ),
    HostPlan(
        "crash-disks",
        "sine",
        [
            steps.back_up_disk,
            *(partial(steps.kill_daemon, change_disk=disk) for disk in _BAD_DISKS),
        ],
    ),
    HostPlan(
        "reboot-disks",
        "frozen",
        [
            steps.back_up_disk,
            *(partial(steps.reboot_host, change_disk=disk) for disk in _BAD_DISKS),
        ],
        rate_ppm=-210,
    ),
    HostPlan("fast-reboot", "drift", [steps.wait_for_save, steps.reboot_host], rate_ppm=40),
    HostPlan(
        "slow-reboot",
        "step",
        [steps.wait_for_saved_rate, partial(steps.reboot_host, downtime_s=steps.LONG_DOWNTIME_S)],
        rate_ppm=137,
    ),
    HostPlan("page-loss", "offset", [steps.wait_for_saved_rate, steps.reboot_host]),
    HostPlan(
        "invalid-replies",
        "protocol",
        [partial(steps.serve_time, duration_s=40), steps.terminate_daemon],
    ),
    *(
        HostPlan(
            f"holdover-{name}",
            "edge",
            [steps.exhaust_holdover],
            route_floors=ROUTE_FLOORS[name],
            repeats_steps=False,
        )
        for name in ("carried", "quiet")
    ),
    HostPlan("holdover", "opposite", [steps.exhaust_holdover], rate_ppm=-90),
    HostPlan("drift-holdover", "edge", [steps.exhaust_holdover], rate_ppm=25, has_drift=True),
    HostPlan(
        "drift-faults",
        "sine",
        [steps.back_up_disk, steps.pause_daemon, *[_apply_any_fault] * 4],
        rate_ppm=-60,
        has_drift=True,
    ),
    HostPlan(
        "suspends",
        "edge",
        [partial(steps.suspend_host, daemon_state=name) for name in ("running", "paused", "dead")],
        rate_ppm=80,
        has_drift=True,
        can_suspend=True,
        repeats_steps=False,
    ),
    HostPlan(
        "failing-disk",
        "noise",
        [partial(steps.fail_syncs, file_name=name) for name in ("calibration.new", ".")],
    ),
    HostPlan(
        "network",
        "step",
        [steps.wait_for_saved_rate, steps.change_route, steps.cut_off_host],
        has_relay=True,
    ),
    HostPlan(
        "deletions",
        "edge",
        [
            steps.delete_runtime_directory,
            _kill_and_delete,
            steps.delete_page_and_kill_daemon,
        ]
        * 2,
    ),
    HostPlan(
        "reloads",
        private_network.LIE,
        [
            *[configuration_steps.change_configuration] * 4,
            partial(configuration_steps.change_configuration, apply_file=steps.kill_daemon),
            configuration_steps.reload_repeatedly,
            configuration_steps.reload_invalid_file,
            configuration_steps.change_counter,
        ],
    ),
    *(
        HostPlan(
            name,
            private_network.LIE,
            [partial(configuration_steps.change_detour_while_stopped, change_disk=disk)],
            route_floors=ROUTE_FLOORS[kind],
        )
        for name, disk, kind in (
            ("detour", steps.keep_disk, "carried"),
            ("detour-old-disk", steps.restore_disk, "carried"),
            ("detour-old-disk-quiet", steps.restore_disk, "quiet"),
        )
    ),
    HostPlan(
        "corrections",
        private_network.LIE,
        [
            steps.back_up_disk,
            *(
                partial(_correct_split, apply_file=partial(steps.kill_daemon, change_disk=disk))
                for disk in (steps.restore_disk, steps.empty_disk)
            ),
            partial(_correct_split, apply_file=configuration_steps.remove_declarations_singly),
        ],
    ),
    HostPlan(
        "disproved-declarations",
        private_network.LIE,
        [
            partial(configuration_steps.hide_disproof, restart_estimator=step)
            for step in _APPLY_STEPS
        ],
    ),
    *(
        HostPlan(
            name,
            private_network.LIE,
            [
                partial(configuration_steps.correct_mistake, make_mistake=mistake, apply_file=step)
                for step in _APPLY_STEPS
            ]
            + [_kill_and_delete],
        )
        for name, mistake in _MISTAKES.items()
    ),
)


def start_hosts(session: Session, ports: ServerPorts, plans: Sequence[HostPlan]) -> None:
    is_remote = not ipaddress.ip_address(ports.host).is_loopback
    if is_remote:
        task = partial(record_clock_offsets, session, ports)
        session.start_task("reference client", task, is_service=True)
    for plan in plans:
        if is_remote and plan.lie == relay_site.LIE:
            continue  # Its relays would follow the clocks of two machines.
        steps_end = threading.Event()
        task = partial(_run_host, session, ports, plan, is_remote, steps_end)
        session.start_task(plan.name, task, is_service=not plan.steps or plan.keeps_serving)
        if plan.keeps_serving:
            session.start_task(plan.name, partial(_wait_for_steps, session, steps_end))


def _wait_for_steps(session: Session, steps_end: threading.Event) -> None:
    while not steps_end.is_set() and not session.has_error:
        session.sleep(POLL_INTERVAL_S)


def _run_host(
    session: Session,
    ports: ServerPorts,
    plan: HostPlan,
    is_remote: bool,
    steps_end: threading.Event,
) -> None:
    host = (plan.host_type or Host)(session, plan, ports)
    host.add_to_record(is_remote)
    try:
        host.power_on()
        steps.serve_time(host)
        while not plan.steps:
            session.sleep(2)
            host.wait_for_status(lambda _: True, "a status")
        for step in plan.steps:
            step(host)
            steps.serve_time(host)
        while plan.repeats_steps and session.has_time_left():
            host.generator.choice(plan.steps)(host)
            steps.serve_time(host, host.generator.uniform(1, 5))
        steps_end.set()
        if plan.keeps_serving:
            session.sleep(None)
    finally:
        host.shut_down()
