"""Hosts whose servers get twice the requests that they can answer."""

import time
from functools import partial

from check_promises.workload import combined_steps, configuration_steps, private_network
from check_promises.workload import host_steps as steps
from check_promises.workload.configuration import ROUTE_FLOORS
from check_promises.workload.host import Host, HostPlan
from check_promises.workload.servers import HONEST_COUNT

# Short enough that a request's service time is small beside the measured period.
_POLL_INTERVAL_MS = 250
_SERVICE_TIME_MS = 2 * _POLL_INTERVAL_MS
_SETTLING_DURATION_S = 20
_MEASURED_DURATION_S = 40
_DAEMON_FAULT_COUNT = 6


def measure_overload(
    host: Host,
    queued_server_count: int = 2,
    service_time_ms: int = _SERVICE_TIME_MS,
    settling_duration_s: float = _SETTLING_DURATION_S,
    measured_duration_s: float = _MEASURED_DURATION_S,
) -> None:
    """Records the requests to two overloaded and two idle servers.

    `queued_server_count` is the number of servers whose replies really wait.
    """
    host.configuration.top_level_keys["poll_interval"] = f"{_POLL_INTERVAL_MS}ms"
    configuration_steps.declare_honest_delays(host)
    steps.serve_time(host, settling_duration_s / 2)
    _start_overload(host, queued_server_count, service_time_ms)
    host.session.sleep(settling_duration_s)
    conditions = host.network.conditions
    start_s, initial_counts = time.monotonic(), list(conditions.request_counts)
    host.session.sleep(measured_duration_s)
    host.session.wait_until(
        lambda: conditions.request_counts[0] > initial_counts[0], "a poll of an overloaded server"
    )
    counts = [
        conditions.request_counts[index] - initial_counts[index] for index in range(HONEST_COUNT)
    ]
    host.session.recorder.add_event(
        "overload",
        host.name,
        duration_s=time.monotonic() - start_s,
        service_time_s=service_time_ms / 1000,
        poll_interval_s=_POLL_INTERVAL_MS / 1000,
        overloaded_request_counts=counts[:2],
        other_request_counts=counts[2:],
    )
    conditions.overloaded_server_count = 0


def _disturb_during_overload(host: Host) -> None:
    """Only the liars answer promptly."""
    _start_overload(host, HONEST_COUNT)
    for _ in range(_DAEMON_FAULT_COUNT):
        host.session.sleep(host.generator.uniform(3, 15))
        host.generator.choice(combined_steps.DAEMON_FAULTS)(host)
    host.network.conditions.overloaded_server_count = 0


def _start_overload(host: Host, server_count: int, service_time_ms: int = _SERVICE_TIME_MS) -> None:
    host.add_fault("server overload")
    conditions = host.network.conditions
    conditions.service_time_ms = service_time_ms
    conditions.overloaded_server_count = server_count


def _select_timestamps(host: Host, stamps_on_arrival: bool) -> None:
    host.network.conditions.stamps_on_arrival = stamps_on_arrival


HOST_PLANS = [
    HostPlan(
        f"overload-{name}{suffix}",
        private_network.LIE,
        [
            partial(_select_timestamps, stamps_on_arrival=bool(suffix)),
            measure_overload,
            _disturb_during_overload,
        ],
        route_floors=value,
        repeats_steps=False,
    )
    for name, value in ROUTE_FLOORS.items()
    for suffix in ("", "-arrival")
]
