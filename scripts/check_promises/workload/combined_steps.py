"""Steps that apply a fault of the daemon during a fault of its network or its servers."""

import signal
from collections.abc import Callable

import programs

from check_promises.workload import host_steps as steps
from check_promises.workload.configuration import Configuration, Table, make_server_tables
from check_promises.workload.configuration_steps import reload_daemon
from check_promises.workload.host import Host, Step
from check_promises.workload.private_network import HONEST_DELAY_US
from check_promises.workload.servers import HONEST_COUNT

_MIN_TIMESTAMP_COUNT = 5


def reload_while_paused(host: Host) -> None:
    """The daemon resumes with a pending SIGHUP and with old replies in its sockets."""
    host.add_fault("reload during a pause")
    with programs.pause_processes([host.get_daemon_id()]):
        host.signal_daemon(signal.SIGHUP)
        host.session.sleep(host.generator.uniform(0.1, 4))


def pause_repeatedly(host: Host) -> None:
    """Some of the pauses fall between a request and its reply."""
    host.add_fault("burst of pauses")
    reload_daemon(host)
    for _ in range(100):
        with programs.pause_processes([host.get_daemon_id()]):
            host.session.sleep(host.generator.choice([0.001, 0.005, 0.05]))
        host.session.sleep(host.generator.uniform(0, 0.005))


# Each of these also applies a changed file.
DAEMON_FAULTS: tuple[Step, ...] = (
    reload_daemon,
    reload_while_paused,
    pause_repeatedly,
    steps.kill_daemon,
    steps.terminate_daemon,
)


def list_plain_servers(host: Host) -> list[Table]:
    return make_server_tables(host.network.get_addresses(2))


def list_grouped_servers(host: Host) -> list[Table]:
    """Two of six votes lie. Most entries may be theirs, so the groups must be obeyed."""
    network, generator = host.network, host.generator
    votes = [network.liars[:3], [*network.liars[3:], network.honest_servers[-1]]]
    votes += [network.honest_servers[index:8:HONEST_COUNT] for index in range(HONEST_COUNT)]
    tables: list[Table] = []
    for index, servers in enumerate(votes):
        entry_count = len(servers) if index < 2 else generator.choice([1, 1, 2])
        for server in generator.sample(servers, entry_count):
            tables.append({"address": "{}:{}".format(*server.address), "group": f"vote{index}"})
    # One address with a second source is one vote too.
    tables.append({"address": generator.choice(tables)["address"], "source_address": "127.0.0.2"})
    generator.shuffle(tables)
    return tables


def change_routes(
    host: Host, apply_file: Step, list_servers: Callable[[Host], list[Table]]
) -> None:
    """Rehashes the source ports, starts or ends a detour, and applies a new file meanwhile."""
    host.add_fault("changed routes of source ports")
    conditions, generator = host.network.conditions, host.generator
    conditions.route_spread_us = generator.choice([30, 100, 400])
    conditions.route_seed = generator.getrandbits(30)
    conditions.forward_detour_us = generator.choice([0, 0, 300, 3000])
    conditions.reverse_detour_us = generator.choice([0, 0, 0, 1000])
    host.session.sleep(generator.uniform(0, 3))
    tables = list_servers(host)
    if generator.random() < 0.7:
        liar_addresses = {"{}:{}".format(*server.address) for server in host.network.liars}
        for table in tables:
            is_liar = table["address"] in liar_addresses
            table["min_delay"] = f"{15 if is_liar else HONEST_DELAY_US - 20}us"
    host.write_configuration(Configuration(tables, dict(host.configuration.top_level_keys)))
    apply_file(host)
    host.session.sleep(generator.uniform(1, 4))
    conditions.forward_detour_us = conditions.reverse_detour_us = 0


def disturb_nts_servers(host: Host, apply_file: Step) -> None:
    """Restarts some servers and pauses the others, with a fault of the daemon meanwhile."""
    host.add_fault("NTS server restart and pause")
    servers = host.generator.sample(host.authenticated_servers.servers, HONEST_COUNT)
    restart_count = host.generator.randint(1, HONEST_COUNT)
    for server in servers[:restart_count]:
        server.restart()
    with programs.pause_processes(
        [server.chronyd.process_id for server in servers[restart_count:]]
    ):
        apply_file(host)
        host.session.sleep(host.generator.uniform(0, 2))


def wait_for_hardware_timestamps(host: Host) -> None:
    def has_timestamps(_: object) -> bool:
        uses = [
            source["hardware_timestamps"] for source in host.run_curlewctl("sources")["sources"]
        ]
        counts = [min(use["transmit_count"], use["receive_count"]) for use in uses]
        return bool(sum(counts) > _MIN_TIMESTAMP_COUNT * len(counts))

    host.wait_for_status(has_timestamps, "hardware timestamps")
    host.add_fault("disturbed NIC clocks")
