"""A machine's IPv4 and IPv6 addresses have one vote, and different machines have their own."""

import contextlib
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from curlew_daemon import Host
from network_namespace import run_in_network_namespace
from nts_servers import CertificateAuthority, start_nts_servers
from programs import wait_until
from scripted_server import ScriptedServer

IPV6_ADDRESSES = [f"fd00::{number}" for number in (1, 2, 3)]
NETWORK = "ip link set lo up\n" + "".join(
    f"ip address add {address}/128 dev lo nodad\n" for address in IPV6_ADDRESSES
)


def set_up_network(directory: Path, hosts: str) -> None:
    subprocess.run(["sh", "-ec", NETWORK], check=True)
    files = {"hosts": hosts, "nsswitch.conf": "hosts: files\n", "host.conf": "multi on\n"}
    for name, text in files.items():
        (directory / name).write_text(text)
        subprocess.run(["mount", "--bind", directory / name, f"/etc/{name}"], check=True)


def find_shared_votes(host: Host) -> list[bool]:
    """Runs the daemon until each server has replied, and returns which of them share a vote."""

    def get_reasons() -> list[str]:
        sources = host.query_json("sources").get("sources", [])
        has_replies = all(source["reply_counts"]["measured"] >= 3 for source in sources)
        return [source["reason"] for source in sources] if has_replies else []

    with host.start_daemon() as daemon:
        host.wait_for_status(process_id=daemon.pid)
        reasons = wait_until(get_reasons, "replies from each server")
        daemon.terminate()
        daemon.wait()
    return ["shares a vote" in reason for reason in reasons]


def check_common_reverse_name_relates_no_ipv6_servers(directory: Path) -> None:
    members = [*IPV6_ADDRESSES, "127.0.0.2", "127.0.0.3", "127.0.0.4"]
    set_up_network(directory, "".join(f"{address} pool.invalid\n" for address in members))
    with contextlib.ExitStack() as stack:
        addresses = [stack.enter_context(ScriptedServer(host, 1123)).address for host in members]
        assert find_shared_votes(Host(directory, addresses[:3])) == [False] * 3
        assert find_shared_votes(Host(directory, addresses[2:4])) == [True] * 2


def check_reverse_name_relates_two_ipv4_addresses(directory: Path) -> None:
    machine = ["127.0.0.2", "127.0.0.3", IPV6_ADDRESSES[0]]
    set_up_network(directory, "".join(f"{address} time.invalid\n" for address in machine))
    with contextlib.ExitStack() as stack:
        servers = [ScriptedServer(address, 1123) for address in (*machine, "127.0.0.4")]
        host = Host(directory, [stack.enter_context(server).address for server in servers])
        with host.start_daemon() as daemon:
            host.wait_for_status(process_id=daemon.pid)
            wait_until(
                lambda: "shares a vote" in host.query_json("sources")["sources"][0]["reason"],
                "the reverse lookup",
            )
            wait_until(lambda: host.query_json("status")["saved_calibration"], "a calibration")
            daemon.terminate()
            daemon.wait()
        # The calibration alone must relate the three addresses.
        (directory / "hosts").write_text("")
        assert find_shared_votes(host) == [True, True, True, False]


def check_redirect(directory: Path, target: str) -> None:
    """One chronyd has two key server addresses, and names `target` as its NTP server."""
    set_up_network(directory, "127.0.0.2 time.invalid\nfd00::1 time.invalid\n")
    authority = CertificateAuthority(directory / "authority.pem")
    names = ("127.0.0.1", "127.0.0.2", "127.0.0.3", "fd00::2")
    directives = authority.issue_certificate(directory / "server.pem", names)
    directives += ["bindaddress 0.0.0.0", "bindaddress ::", "allow", f"ntsntpserver {target}"]
    with start_nts_servers(directives) as (server,), ScriptedServer() as other:
        settings = 'poll_interval = "100ms"\nnts_trusted_certificates = "authority.pem"\n'
        settings += server.format_table("[fd00::2]")
        if target == "time.invalid":
            host = Host(directory, [other.address], settings + server.format_table("127.0.0.3"))
        else:
            host = Host(directory, [f"127.0.0.2:{server.port}", other.address], settings)
        assert find_shared_votes(host) == [True, True, False]
        # The saved sessions alone must relate the two addresses.
        for path in host.state_directory.glob("calibration*"):
            path.unlink()
        assert find_shared_votes(host) == [True, True, False]


def check_redirect_to_a_dual_stack_name(directory: Path) -> None:
    check_redirect(directory, "time.invalid")


def check_redirect_to_the_ipv6_address_of_a_listed_server(directory: Path) -> None:
    check_redirect(directory, "fd00::1")


def check_restart_resolves_a_conflicting_redirect_again(directory: Path) -> None:
    addresses = ("127.0.0.2", "127.0.0.3", "127.0.0.4")
    set_up_network(directory, "".join(f"{address} time.invalid\n" for address in addresses))
    authority = CertificateAuthority(directory / "authority.pem")
    directives = authority.issue_certificate(directory / "server.pem", ("127.0.0.1", *addresses))
    directives += ["bindaddress 0.0.0.0", "allow", "ntsntpserver time.invalid"]
    with start_nts_servers(directives) as (server,):
        settings = 'poll_interval = "100ms"\nnts_trusted_certificates = "authority.pem"\n'
        settings += server.format_table(addresses[0])
        host = Host(directory, [f"{address}:{server.port}" for address in addresses[1:]], settings)
        with host.start_daemon() as daemon:
            host.wait_for_status(process_id=daemon.pid)
            wait_until(lambda: host.get_verdicts()[0] == "duplicate", "the exclusion")
            wait_until(lambda: host.query_json("status")["saved_calibration"], "a calibration")
            daemon.terminate()
            daemon.wait()
        (directory / "hosts").write_text(f"{addresses[0]} time.invalid\n")
        assert find_shared_votes(host) == [False] * 3


def check_redirect_counts_while_the_key_server_does_not_resolve(directory: Path) -> None:
    set_up_network(directory, "127.0.0.2 keys.invalid time.invalid\n")
    authority = CertificateAuthority(directory / "authority.pem")
    names = ("127.0.0.1", "keys.invalid")
    directives = authority.issue_certificate(directory / "server.pem", names)
    directives += ["bindaddress 0.0.0.0", "allow", "ntsntpserver time.invalid"]
    with start_nts_servers(directives) as (server,), ScriptedServer() as other:
        settings = 'poll_interval = "100ms"\nnts_trusted_certificates = "authority.pem"\n'
        settings += server.format_table("keys.invalid")
        host = Host(directory, [f"127.0.0.3:{server.port}", other.address], settings)
        with host.start_daemon() as daemon:
            host.wait_for_status(process_id=daemon.pid)
            wait_until(lambda: host.get_verdicts() == ["accepted"] * 3, "three servers")
            wait_until(lambda: host.query_json("status")["saved_calibration"], "a calibration")
            daemon.terminate()
            daemon.wait()
        (directory / "hosts").write_text("127.0.0.3 time.invalid\n")
        (host.state_directory / "nts-sessions").unlink()
        assert find_shared_votes(host) == [True, True, False]


@contextlib.contextmanager
def save_redirected_session(directory: Path) -> Iterator[Host]:
    """Yields a stopped host. No lookup has shown yet that its first two entries are one chronyd."""
    set_up_network(directory, "127.0.0.2 time.invalid\n")
    authority = CertificateAuthority(directory / "authority.pem")
    directives = authority.issue_certificate(directory / "server.pem", ("127.0.0.1",))
    directives += ["bindaddress 0.0.0.0", "allow", "ntsntpserver time.invalid"]
    with start_nts_servers(directives) as (server,), ScriptedServer() as other:
        settings = 'poll_interval = "100ms"\nnts_trusted_certificates = "authority.pem"\n'
        settings += server.format_table()
        addresses = [f"127.0.0.3:{server.port}", other.address, f"127.0.0.4:{server.port}"]
        host = Host(directory, addresses, settings)
        assert find_shared_votes(host) == [False] * 4
        yield host


def has_shared_vote(host: Host) -> bool:
    return "shares a vote" in host.run_control("sources", "--json").stdout


def check_redirect_name_gains_a_listed_address(directory: Path) -> None:
    with save_redirected_session(directory) as host:
        (directory / "hosts").write_text("127.0.0.2 time.invalid\n127.0.0.3 time.invalid\n")
        with host.start_daemon():
            wait_until(lambda: has_shared_vote(host), "a shared vote")


def check_redirect_name_moves_to_a_listed_address(directory: Path) -> None:
    with save_redirected_session(directory) as host:
        (directory / "hosts").write_text("127.0.0.3 time.invalid\n")
        with host.start_daemon() as daemon:
            host.wait_for_status(process_id=daemon.pid)
            # Each reload is one lookup, and 30 of them renew the keys.
            for reload_count in range(1, 61):
                daemon.send_signal(signal.SIGHUP)
                host.wait_for_status(reload_count=reload_count)
                if has_shared_vote(host):
                    break
            assert reload_count > 20
            wait_until(lambda: has_shared_vote(host), "a shared vote")


def check_reload_ends_exclusion_after_corrected_redirect_lookup(directory: Path) -> None:
    def is_excluded() -> bool:
        return "several other servers" in host.run_control("sources", "--json").stdout

    with save_redirected_session(directory) as host:
        records = [f"127.0.0.{number} time.invalid\n" for number in (2, 3, 4)]
        (directory / "hosts").write_text("".join(records))
        with host.start_daemon() as daemon:
            wait_until(is_excluded, "an exclusion")
            (directory / "hosts").write_text(records[0])
            daemon.send_signal(signal.SIGHUP)
            host.wait_for_status(reload_count=1)
            wait_until(lambda: not is_excluded(), "the end of the exclusion")


@pytest.mark.parametrize(
    "check",
    [
        check_common_reverse_name_relates_no_ipv6_servers,
        check_reverse_name_relates_two_ipv4_addresses,
        check_redirect_to_a_dual_stack_name,
        check_redirect_to_the_ipv6_address_of_a_listed_server,
        check_restart_resolves_a_conflicting_redirect_again,
        check_redirect_counts_while_the_key_server_does_not_resolve,
        check_redirect_name_gains_a_listed_address,
        check_redirect_name_moves_to_a_listed_address,
        check_reload_ends_exclusion_after_corrected_redirect_lookup,
    ],
)
def test_in_a_network_namespace(tmp_path: Path, check: Callable[[Path], None]) -> None:
    run_in_network_namespace(check, tmp_path, NETWORK, "--mount")


def record_replies_with_silent_first_target(directory: Path) -> None:
    """Writes the NTS entry's number of measurements to the file `reply_count`."""
    with save_redirected_session(directory) as host, socket.socket(type=socket.SOCK_DGRAM) as sink:
        (directory / "hosts").write_text("127.0.0.2 time.invalid\n127.0.0.5 time.invalid\n")
        with host.start_daemon() as daemon:
            host.wait_for_status(process_id=daemon.pid)
            sources = host.query_json("sources")["sources"]
        port = int(sources[1]["name"].rpartition(":")[2])
        # A specific address takes precedence over chronyd's wildcard address.
        sink.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        sink.bind(("127.0.0.2", port))
        with host.start_daemon() as daemon:
            host.wait_for_status(process_id=daemon.pid)
            time.sleep(25)  # Keys are renewed after 10 s without a reply.
            reply_count = host.query_json("sources")["sources"][0]["reply_counts"]["measured"]
    (directory / "reply_count").write_text(str(reply_count))


@pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="journal/bug-nts-redirect-uses-first-address.md"
)
def test_redirect_fails_over_to_its_second_address(tmp_path: Path) -> None:
    run_in_network_namespace(record_replies_with_silent_first_target, tmp_path, NETWORK, "--mount")
    if int((tmp_path / "reply_count").read_text()) == 0:
        raise TimeoutError("no reply from the redirect's second address")
