"""Names that change, fail or have many addresses give no machine a second vote."""

import contextlib
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

from curlew_daemon import Host
from namespaces import requires_mount_namespace, wrap_in_mounts
from programs import build_command, start_program, wait_until
from scripted_server import ScriptedServer

pytestmark = requires_mount_namespace

ADDRESSES = [f"127.0.0.{number}" for number in (1, 2, 3)]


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


def start_daemon(host: Host) -> contextlib.AbstractContextManager[subprocess.Popen[str]]:
    directory = host.config_path.parent
    (directory / "nsswitch.conf").write_text("hosts: files\n")
    mounts = {directory / name: Path("/etc") / name for name in ("hosts", "nsswitch.conf")}
    command = build_command("curlewd", "--config", host.config_path)
    return start_program(*wrap_in_mounts(mounts, ["env", "RESOLV_MULTI=on", *command]))


def get_source_values(host: Host, key: str) -> list[object]:
    return [source[key] for source in host.query_json("sources").get("sources", [])]


def wait_for_exchanges(host: Host) -> None:
    count = host.query_json("status")["exchange_count"] + 10
    wait_until(lambda: host.query_json("status")["exchange_count"] > count, "10 more exchanges")


def test_names_with_common_addresses_have_one_vote_unless_declared_a_pool(tmp_path: Path) -> None:
    names = [f"{index}.invalid" for index in range(3)]
    write_hosts(tmp_path, dict.fromkeys(names, [*ADDRESSES, ADDRESSES[0]]))
    with start_servers() as servers:
        host = Host(tmp_path, [f"{name}:{servers[0].port}" for name in names])
        with start_daemon(host) as daemon:
            expected = ["duplicate", "duplicate"]
            wait_until(lambda: get_source_values(host, "verdict")[1:] == expected, "duplicates")
            assert "pool = true" in host.run_control("sources").stdout
            status = host.query_json("status")
            assert (status["state"], status["tolerated_liar_count"]) == ("never_synchronized", 1)

            text = host.config_path.read_text()
            host.config_path.write_text(text.replace("[[server]]", "[[server]]\npool = true"))
            daemon.send_signal(signal.SIGHUP)
            wait_until(lambda: host.get_verdicts() == ["accepted"] * 3, "three members")
            assert len(set(get_source_values(host, "address"))) == 3
            host.read_checked_time()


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
