"""Names that change, fail or have many addresses give no machine a second vote."""

import contextlib
import resource
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from curlew_daemon import Host
from namespaces import requires_mount_namespace, wrap_in_mounts
from programs import build_command, run_program, start_program, wait_until
from scripted_server import ScriptedServer

pytestmark = requires_mount_namespace

ADDRESSES = [f"127.0.0.{number}" for number in (1, 2, 3)]
NAMES = [f"{index}.invalid" for index in range(3)]


@contextlib.contextmanager
def start_servers() -> Iterator[list[ScriptedServer]]:
    """Yields one server for each of ADDRESSES, all on one port."""
    with contextlib.ExitStack() as stack:
        first = stack.enter_context(ScriptedServer())
        others = [stack.enter_context(ScriptedServer(host, first.port)) for host in ADDRESSES[1:]]
        yield [first, *others]


def write_hosts(directory: Path, addresses_by_name: dict[str, list[str]]) -> None:
    (directory / "hosts").write_text(
        "".join(
            f"{address} {name}\n"
            for name, addresses in addresses_by_name.items()
            for address in addresses
        )
    )


def wrap_in_resolver(host: Host, command: list[str]) -> list[str]:
    directory = host.config_path.parent
    (directory / "nsswitch.conf").write_text("hosts: files\n")
    mounts = {directory / name: Path("/etc") / name for name in ("hosts", "nsswitch.conf")}
    return wrap_in_mounts(mounts, ["env", "RESOLV_MULTI=on", *command])


def start_daemon(
    host: Host, **options: Any
) -> contextlib.AbstractContextManager[subprocess.Popen[str]]:
    command = build_command("curlewd", "--config", host.config_path)
    return start_program(*wrap_in_resolver(host, command), **options)


def check_config(host: Host) -> subprocess.CompletedProcess[str]:
    command = build_command("curlewctl", "check-config", host.config_path)
    return run_program(*wrap_in_resolver(host, command))


def get_source_values(host: Host, key: str) -> list[object]:
    return [source[key] for source in host.query_json("sources").get("sources", [])]


def wait_for_exchanges(host: Host) -> None:
    count = host.query_json("status")["exchange_count"] + 10
    wait_until(lambda: host.query_json("status")["exchange_count"] > count, "10 more exchanges")


def test_names_with_common_addresses_have_one_vote_until_each_has_its_own(tmp_path: Path) -> None:
    write_hosts(tmp_path, dict.fromkeys(NAMES, [*ADDRESSES, ADDRESSES[0]]))
    with start_servers() as servers:
        host = Host(tmp_path, [f"{name}:{servers[0].port}" for name in NAMES])
        with start_daemon(host) as daemon:
            expected = ["duplicate", "duplicate"]
            wait_until(lambda: get_source_values(host, "verdict")[1:] == expected, "duplicates")
            wait_until(lambda: "duplicate_server" in host.get_alarms(), "the alarm")
            status = host.query_json("status")
            assert (status["state"], status["tolerated_liar_count"]) == ("never_synchronized", 1)

            map_names(tmp_path, [0, 1, 2])
            daemon.send_signal(signal.SIGHUP)
            wait_until(lambda: host.get_verdicts() == ["accepted"] * 3, "three members")
            assert "duplicate_server" not in host.get_alarms()
            host.read_checked_time()


def test_name_leaves_a_dead_address(tmp_path: Path) -> None:
    write_hosts(tmp_path, {"time.invalid": ADDRESSES})
    with start_servers() as servers:
        host = Host(tmp_path, [f"time.invalid:{servers[0].port}"])
        with start_daemon(host):
            host.wait_for_sync()
            wait_for_exchanges(host)
            learned = get_source_values(host, "address")
            (member,) = [server for server in servers if [server.address] == learned]
            member.is_silent = True
            wait_for_exchanges(host)
            assert get_source_values(host, "address") != learned
            host.read_checked_time()


def test_polls_resume_after_a_failover_without_free_descriptors(tmp_path: Path) -> None:
    write_hosts(tmp_path, {"time.invalid": ADDRESSES})
    with start_servers() as servers:
        host = Host(tmp_path, [f"time.invalid:{servers[0].port}"], 'poll_interval = "250ms"')
        with start_daemon(host) as daemon:
            host.wait_for_rate()
            limits = resource.prlimit(daemon.pid, resource.RLIMIT_NOFILE)
            resource.prlimit(daemon.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
            for server in servers:
                server.is_silent = True
            # Each failover starts a lookup, which cannot open /etc/hosts.
            wait_until(lambda: "time.invalid" in str(get_source_values(host, "error")), "a lookup")
            for server in servers:
                server.is_silent = False
            wait_for_exchanges(host)


def test_known_addresses_are_polled_during_a_resolver_outage(tmp_path: Path) -> None:
    write_hosts(tmp_path, {"time.invalid": ADDRESSES[:1]})
    with ScriptedServer() as server:
        host = Host(tmp_path, [f"time.invalid:{server.port}"], 'poll_interval = "100ms"')
        with start_daemon(host) as daemon:
            host.wait_for_sync()
            host.wait_for_rate()
            write_hosts(tmp_path, {})
            host.config_path.write_text("dscp = 46\n" + host.config_path.read_text())
            daemon.send_signal(signal.SIGHUP)
            host.wait_for_status(reload_count=1)
            wait_for_exchanges(host)
            daemon.terminate()
            daemon.wait()
        with start_daemon(host) as daemon:
            host.wait_for_status(process_id=daemon.pid)
            wait_for_exchanges(host)


def test_periodic_lookup_ends_a_duplicate_and_moves_no_answering_server(tmp_path: Path) -> None:
    names = ["fixed.invalid", "moved.invalid", "rotating.invalid"]
    first, second, third = ([address] for address in ADDRESSES)
    write_hosts(tmp_path, dict(zip(names, [first, first, third], strict=True)))
    with start_servers() as servers:
        host = Host(tmp_path, [f"{name}:{servers[0].port}" for name in names])
        with start_daemon(host):
            expected = ["accepted", "duplicate", "accepted"]
            wait_until(lambda: get_source_values(host, "verdict") == expected, "a duplicate")
            write_hosts(tmp_path, dict(zip(names, [first, second, ["127.0.0.4"]], strict=True)))
            wait_until(lambda: host.get_verdicts()[1] == "accepted", "a lookup", timeout=150)
            wait_for_exchanges(host)
            assert get_source_values(host, "address") == [server.address for server in servers]


def test_periodic_lookup_moves_a_name_from_a_denying_server(tmp_path: Path) -> None:
    write_hosts(tmp_path, {"moved.invalid": ADDRESSES[:1]})
    with start_servers() as (old_server, new_server, _):
        host = Host(tmp_path, [f"moved.invalid:{old_server.port}"])
        with start_daemon(host):
            host.wait_for_sync()
            old_server.header = old_server.header._replace(stratum=0, reference_id=b"DENY")
            wait_until(lambda: host.get_verdicts() == ["kiss_code"], "the denial")
            write_hosts(tmp_path, {"moved.invalid": ADDRESSES[1:2]})
            wait_until(lambda: host.get_verdicts() == ["accepted"], "the move", timeout=100)
            assert get_source_values(host, "address") == [new_server.address]


def map_names(directory: Path, address_indexes: list[int]) -> None:
    addresses = [[ADDRESSES[index]] for index in address_indexes]
    write_hosts(directory, dict(zip(NAMES, addresses, strict=True)))


def test_answers_return_after_a_resolver_gave_every_name_one_server(tmp_path: Path) -> None:
    map_names(tmp_path, [0, 1, 2])
    with start_servers() as servers:
        host = Host(tmp_path, [f"{name}:{servers[0].port}" for name in NAMES])
        with start_daemon(host) as daemon:
            host.wait_for_sync()
            map_names(tmp_path, [0, 0, 0])
            daemon.send_signal(signal.SIGHUP)
            host.wait_for_status(state="unsynchronized")
            map_names(tmp_path, [0, 1, 2])
            wait_until(lambda: host.query_json("status")["state"] == "serving", "time", timeout=90)
            wait_until(lambda: host.get_verdicts() == ["accepted"] * 3, "three servers")
            assert "shares a vote" not in host.run_control("sources", "--json").stdout
            host.read_checked_time()


def test_names_that_swap_addresses_keep_their_votes(tmp_path: Path) -> None:
    map_names(tmp_path, [0, 1, 2])
    with start_servers() as servers:
        host = Host(tmp_path, [f"{name}:{servers[0].port}" for name in NAMES])
        with start_daemon(host) as daemon:
            host.wait_for_sync()
            wait_for_exchanges(host)
            # The periodic lookup finds the swap, and a reload its reversal.
            for indexes in ([1, 0, 2], [0, 1, 2]):
                map_names(tmp_path, indexes)
                if indexes[0] == 0:
                    daemon.send_signal(signal.SIGHUP)
                expected = [servers[index].address for index in indexes]
                wait_until(
                    lambda expected=expected: get_source_values(host, "address") == expected,
                    "the swap",
                    timeout=150,
                )
                assert "shares a vote" not in host.run_control("sources", "--json").stdout
                host.read_checked_time()


def test_sources_and_status_explain_the_shared_vote_of_accepted_servers(tmp_path: Path) -> None:
    map_names(tmp_path, [0, 0, 2])
    with start_servers() as servers:
        host = Host(tmp_path, [f"{name}:{servers[0].port}" for name in NAMES])
        with start_daemon(host) as daemon:
            host.wait_for_sync()
            map_names(tmp_path, [1, 0, 2])
            daemon.send_signal(signal.SIGHUP)
            wait_until(lambda: host.get_verdicts() == ["accepted"] * 3, "three servers")
            cause = f"because both recently led to {servers[0].address}"
            lines = host.run_control("sources").stdout.splitlines()[-3:]
            assert [cause in line for line in lines] == [True, True, False]
            assert "2 for 3 servers" in host.run_control("status").stdout


def test_pool_is_reported_by_check_config_the_log_and_status(tmp_path: Path) -> None:
    write_hosts(tmp_path, dict.fromkeys(NAMES, ADDRESSES))
    with start_servers() as servers:
        host = Host(tmp_path, [f"{name}:{servers[0].port}" for name in NAMES], 'log_level = "warn"')
        result = check_config(host)
        assert result.returncode == 0
        log_path = tmp_path / "log"
        with log_path.open("w") as log, start_daemon(host, stderr=log):
            wait_until(lambda: "votes" in log_path.read_text(), "a warning")
            status = host.run_control("status").stdout
    for text in (result.stderr, log_path.read_text(), status):
        assert "1 for 3 servers, but an answer needs 2" in text
        assert "because both lead to" in text


def test_reload_with_the_removed_key_pool_is_refused(tmp_path: Path) -> None:
    map_names(tmp_path, [0, 1, 2])
    with start_servers() as servers:
        host = Host(tmp_path, [f"{name}:{servers[0].port}" for name in NAMES])
        with start_daemon(host) as daemon:
            host.wait_for_sync()
            text = host.config_path.read_text()
            host.config_path.write_text(text.replace("[[server]]", "[[server]]\npool = true"))
            daemon.send_signal(signal.SIGHUP)
            assert "its own [[server]]" in host.wait_for_status(reload_count=1)["reload_error"]
            host.read_checked_time()
