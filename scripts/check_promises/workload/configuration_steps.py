"""Steps that change the configuration of a host on a private network."""

import contextlib
import signal
import time
from collections.abc import Callable, Iterator, Sequence

from check_promises.workload import host_steps as steps
from check_promises.workload.configuration import Configuration, make_server_tables
from check_promises.workload.host import Host, Step
from check_promises.workload.private_network import HONEST_DELAY_US

_LIAR_COUNT = 2
# After this time, the rate limits are so narrow that a wrong bound would last for over 10 s.
_LEARNING_DURATION_S = 7
# A host carries its bound through a detour only once it knows its rate.
_RATE_LEARNING_DURATION_S = 25
_MAX_DETOUR_DURATION_S = 90
_LONG_DETOUR_DURATION_S = 180
# Answers from a withdrawn configuration end within 1.5 s; see docs/reference/calibration.md.
_CORRECTION_TIMEOUT_S = 2


def reload_daemon(host: Host) -> None:
    host.add_fault("daemon reload")
    reload_count = host.wait_for_status(lambda _: True, "a status")["reload_count"]
    host.signal_daemon(signal.SIGHUP)
    host.wait_for_status(lambda status: status["reload_count"] > reload_count, "a reload")


def reload_repeatedly(host: Host) -> None:
    host.add_fault("burst of reloads")
    for _ in range(20):
        host.write_configuration(_draw_configuration(host))
        host.signal_daemon(signal.SIGHUP)
        host.session.sleep(host.generator.choice([0, 0.01, 0.2]))


def reload_invalid_file(host: Host) -> None:
    host.add_fault("invalid configuration")
    host.write_configuration(Configuration([]))
    reload_daemon(host)
    host.write_configuration(_make_configuration(host))


def change_configuration(host: Host, apply_file: Step = reload_daemon) -> None:
    host.add_fault("changed configuration")
    host.write_configuration(_draw_configuration(host))
    apply_file(host)


def change_counter(host: Host) -> None:
    for counter in ("monotonic_raw", "auto"):
        host.write_configuration(
            Configuration(_make_configuration(host).servers, {"counter": counter})
        )
        host.stop_daemon(signal.SIGTERM)
        host.add_fault("changed counter")
        host.start_daemon()
        steps.serve_time(host)


def reconfigure_during_detour(host: Host) -> None:
    host.add_fault("changed configuration during a detour")
    conditions, generator = host.network.conditions, host.generator
    conditions.queue_scale_us = generator.choice([0, 30, 200])
    conditions.sawtooth_peak_us = generator.choice([0, 0, 1000])
    host.session.sleep(_LEARNING_DURATION_S)
    for _ in range(2):
        conditions.forward_detour_us = generator.choice([0, 300, 3000])
        conditions.reverse_detour_us = generator.choice([0, 0, 1000])
        host.session.sleep(generator.uniform(3, 6))
        apply_steps: list[Step] = [reload_daemon, steps.kill_daemon]
        change_configuration(host, generator.choice(apply_steps))
        host.session.sleep(generator.uniform(1, 3))
    conditions.forward_detour_us = conditions.reverse_detour_us = conditions.sawtooth_peak_us = 0


def change_detour_while_stopped(host: Host, change_disk: Step) -> None:
    """Saves a compensated bound, and then reverses the detour at the same round trip."""
    conditions = host.network.conditions

    def swap_directions(_: Host) -> None:
        conditions.forward_detour_us, conditions.reverse_detour_us = 0, 3000
        change_disk(host)

    host.write_configuration(_make_configuration(host, min_delay=f"{HONEST_DELAY_US - 20}us"))
    reload_daemon(host)
    steps.serve_time(host, _RATE_LEARNING_DURATION_S)
    conditions.forward_detour_us = 3000
    host.session.sleep(_LEARNING_DURATION_S)
    # The causal bound can stay within its target for longer than the short form lasts.
    for _ in range(_MAX_DETOUR_DURATION_S):
        is_compensated = host.run_curlewctl("now")["route_compensated"]
        if is_compensated or not host.session.has_time_left():
            break
        host.session.sleep(1)
    host.add_fault(f"detour reversed while stopped, route_compensated={is_compensated}")
    steps.back_up_disk(host)
    host.session.sleep(3)
    steps.kill_daemon(host, swap_directions)
    host.session.sleep(3)
    conditions.reverse_detour_us = 0


def declare_honest_delays(host: Host) -> None:
    """An undeclared proof of 550 us would leave no room for the margin of "quiet_direction"."""
    addresses = {"{}:{}".format(*server.address) for server in host.network.honest_servers}
    for table in host.configuration.servers:
        if table["address"] in addresses:
            table["min_delay"] = f"{HONEST_DELAY_US - 20}us"
    host.write_configuration(host.configuration)
    reload_daemon(host)


def start_long_detour(host: Host, learning_duration_s: float = _RATE_LEARNING_DURATION_S) -> None:
    declare_honest_delays(host)
    steps.serve_time(host, learning_duration_s)
    conditions = host.network.conditions
    conditions.forward_detour_us, conditions.reverse_detour_us = host.generator.choice(
        [(3000, 0), (0, 3000)]
    )


def disturb_during_detour(host: Host, daemon_faults: Sequence[Step]) -> None:
    """With time left, the detour lasts until the proved bound has passed 1 ms."""
    start_long_detour(host)
    conditions = host.network.conditions
    deadline = time.monotonic() + _LONG_DETOUR_DURATION_S
    while True:
        host.session.sleep(host.generator.uniform(3, 10))
        is_compensated = host.run_curlewctl("now")["route_compensated"]
        host.add_fault(
            f"long detour, route_floors={host.plan.route_floors}, compensated={is_compensated}"
        )
        host.generator.choice(daemon_faults)(host)
        if time.monotonic() > deadline or not host.session.has_time_left():
            break
    conditions.forward_detour_us = conditions.reverse_detour_us = 0


def hide_disproof(host: Host, restart_estimator: Step) -> None:
    """Round trips disprove every declaration, until a detour makes them long enough again."""
    host.add_fault("disproved declarations")
    configuration = _make_configuration(host, 0, min_delay=f"{2 * HONEST_DELAY_US}us")
    # A slow first round trip leaves a false declaration in use.
    with _leave_fault_model(host):
        host.write_configuration(configuration)
        reload_daemon(host)
        host.session.sleep(_LEARNING_DURATION_S)
    host.network.conditions.forward_detour_us = 3 * HONEST_DELAY_US
    restart_estimator(host)
    host.session.sleep(4)
    host.network.conditions.forward_detour_us = 0
    host.write_configuration(_make_configuration(host))
    reload_daemon(host)


def correct_mistake(
    host: Host, make_mistake: Callable[[Host], Configuration], apply_file: Step
) -> None:
    """Answers may be wrong under the mistaken configuration, but not after its correction."""
    host.add_fault("corrected configuration")
    with _leave_fault_model(host):
        host.write_configuration(make_mistake(host))
        reload_daemon(host)
        host.session.sleep(_LEARNING_DURATION_S)
        host.write_configuration(_make_configuration(host))
        apply_file(host)
        host.wait_for_status(lambda _: True, "a status")
        host.session.sleep(_CORRECTION_TIMEOUT_S)
    host.network.conditions.liar_root_dispersion = 0


def list_too_few_servers(host: Host) -> Configuration:
    return Configuration(make_server_tables(host.network.get_addresses(_LIAR_COUNT, 3)))


def list_three_liars(host: Host) -> Configuration:
    """The corrected configuration has none of the three."""
    configuration = _make_configuration(host, liar_count=3)
    host.network.liars.reverse()
    return configuration


def declare_wrong_split(host: Host) -> Configuration:
    return _make_configuration(host, 0, min_reverse_delay=f"{2 * HONEST_DELAY_US - 50}us")


def remove_declarations_singly(host: Host) -> None:
    """Corrects declare_wrong_split() with one reload for each server."""
    configuration = declare_wrong_split(host)
    for table in configuration.servers:
        del table["min_reverse_delay"]
        host.write_configuration(configuration)
        reload_daemon(host)


def understate_server_error(host: Host) -> Configuration:
    """Three servers advertise their true error, and `max_error` overrides it."""
    host.network.conditions.liar_root_dispersion = 40
    return _make_configuration(
        host,
        liar_count=3,
        max_error="1us",
        healthy_root_distance="1ms",
        healthy_stratum=1,
        max_reference_age="1m",
    )


@contextlib.contextmanager
def _leave_fault_model(host: Host) -> Iterator[None]:
    host.session.recorder.add_event("fault_model", host.name, is_met=False)
    yield
    host.session.recorder.add_event("fault_model", host.name, is_met=True)


def _make_configuration(host: Host, liar_count: int = _LIAR_COUNT, **keys: object) -> Configuration:
    return Configuration(make_server_tables(host.network.get_addresses(liar_count), **keys))


def _draw_configuration(host: Host) -> Configuration:
    """Replaces, renames and reorders servers. Only the two liars get false declarations."""
    network, generator = host.network, host.generator
    for servers in (network.liars, network.honest_servers):
        replaced_count = generator.choice([0, 0, 1, 4])
        servers[:] = servers[replaced_count:] + servers[:replaced_count]
    addresses = network.get_addresses(_LIAR_COUNT, generator.choice([5, 6, 6, 6, 9]))
    liar_addresses = addresses[:_LIAR_COUNT]
    generator.shuffle(addresses)
    tables = make_server_tables(addresses)
    declared_us = generator.choice([0, 0, HONEST_DELAY_US - 20])
    for address, table in zip(addresses, tables, strict=True):
        if address in liar_addresses:
            table["min_reverse_delay"] = generator.choice(["0us", "40us", "1ms"])
        else:
            table["min_delay"] = f"{declared_us}us"
    choices: dict[str, object] = {
        "poll_interval": "500ms",
        "tolerated_liars": _LIAR_COUNT,
        "route_floors": not host.plan.route_floors,
        "dscp": 46,
        "oscillator.max_baseline_deviation_ppm": 30,
    }
    return Configuration(tables, dict(generator.sample(list(choices.items()), 1)))
