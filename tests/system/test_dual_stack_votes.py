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
from nts_servers import CertificateAuthority, NtsServer, start_nts_servers
from programs import run_program, wait_until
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


def find_duplicates(host: Host) -> list[bool]:
    """Runs the daemon until each server has replied or is a duplicate, and returns which are."""

    def get_verdicts() -> list[str]:
        sources = host.query_json("sources").get("sources", [])
        is_settled = all(
            source["reply_counts"]["measured"] >= 3 or source["verdict"] == "duplicate"
            for source in sources
        )
        return [source["verdict"] for source in sources] if is_settled else []

    with host.start_daemon() as daemon:
        host.wait_for_status(process_id=daemon.pid)
        verdicts = wait_until(get_verdicts, "replies from each server")
        daemon.terminate()
        daemon.wait()
    return [verdict == "duplicate" for verdict in verdicts]


def check_ipv6_name_beside_an_ipv4_entry_needs_a_group(directory: Path) -> None:
    set_up_network(directory, "fd00::1 six.invalid\n")
    with ScriptedServer("fd00::1", 1123), ScriptedServer() as other:
        host = Host(directory, [other.address, "six.invalid:1123"])
        assert "needs a group" in run_program("curlewctl", "check-config", host.config_path).stderr
        assert find_duplicates(host) == [False, True]
        host.config_path.write_text(host.config_path.read_text() + 'group = "six"\n')
        assert find_duplicates(host) == [False, False]


def check_reverse_name_only_gives_a_warning(directory: Path) -> None:
    machine = ["127.0.0.2", "127.0.0.3"]
    set_up_network(directory, "".join(f"{address} time.invalid\n" for address in machine))
    with contextlib.ExitStack() as stack:
        servers = [ScriptedServer(address, 1123) for address in (*machine, "127.0.0.4")]
        host = Host(directory, [stack.enter_context(server).address for server in servers])
        (warning,) = run_program("curlewctl", "check-config", host.config_path).stderr.splitlines()
        assert "the reverse name of 127.0.0.2:1123 also has 127.0.0.3:1123" in warning
        assert find_duplicates(host) == [False] * 3


def check_redirect(directory: Path, target: str) -> None:
    """One chronyd has two key server addresses, and names `target` as its NTP server."""
    set_up_network(directory, "127.0.0.2 time.invalid\nfd00::1 time.invalid\n")
    authority = CertificateAuthority(directory / "authority.pem")
    names = ("127.0.0.1", "127.0.0.2", "127.0.0.3", "fd00::2")
    directives = authority.issue_certificate(directory / "server.pem", names)
    directives += ["bindaddress 0.0.0.0", "bindaddress ::", "allow", f"ntsntpserver {target}"]
    with start_nts_servers(directives) as (server,), ScriptedServer() as other:
        settings = 'poll_interval = "100ms"\nnts_trusted_certificates = "authority.pem"\n'
        if target == "time.invalid":
            settings += server.format_table("[fd00::2]") + 'group = "six"\n'
            host = Host(directory, [other.address], settings + server.format_table("127.0.0.3"))
            expected = [False, True, False]
        else:
            settings += server.format_table("127.0.0.3")
            expected = [True, False, False]
            host = Host(directory, [f"127.0.0.2:{server.port}", other.address], settings)
        assert find_duplicates(host) == expected
        # The saved sessions alone must relate the two addresses.
        for path in host.state_directory.glob("calibration*"):
            path.unlink()
        assert find_duplicates(host) == expected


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
        with host.start_daemon() as daemon:
            host.wait_for_status(process_id=daemon.pid)
            wait_until(lambda: host.get_verdicts() == ["accepted"] * 3, "three servers")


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
        assert find_duplicates(host) == [True, False, False]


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
        assert find_duplicates(host) == [False] * 4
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
        with host.start_daemon():
            wait_until(lambda: has_shared_vote(host), "a shared vote")


def check_reload_ends_exclusion_after_corrected_redirect_lookup(directory: Path) -> None:
    with save_redirected_session(directory) as host:
        records = [f"127.0.0.{number} time.invalid\n" for number in (2, 3, 4)]
        (directory / "hosts").write_text("".join(records))
        with host.start_daemon() as daemon:
            wait_until(lambda: has_shared_vote(host), "an exclusion")
            (directory / "hosts").write_text(records[0])
            daemon.send_signal(signal.SIGHUP)
            host.wait_for_status(reload_count=1)
            wait_until(lambda: not has_shared_vote(host), "the end of the exclusion")


def check_key_port_in_the_address_selects_ntp_port_123(directory: Path) -> None:
    set_up_network(directory, "")
    authority = CertificateAuthority(directory / "authority.pem")
    server = NtsServer(authority.issue_certificate(directory / "server.pem"), 123, 4460)
    settings = 'nts_trusted_certificates = "authority.pem"\n'
    host = Host(directory, [], settings + '[[server]]\naddress = "127.0.0.1:4460"\nnts = true\n')
    with server.stack:
        server.restart()
        with host.start_daemon():
            host.wait_for_sync()


def check_redirect_resolves_behind_a_silent_name_server(directory: Path) -> None:
    """The resolver reads the hosts file after a timeout that exceeds that of key establishment."""
    set_up_network(directory, "127.0.0.2 time.invalid\n")
    (directory / "nsswitch.conf").write_text("hosts: dns files\n")
    (directory / "resolv.conf").write_text("nameserver 127.0.0.53\noptions timeout:6 attempts:1\n")
    subprocess.run(["mount", "--bind", directory / "resolv.conf", "/etc/resolv.conf"], check=True)
    authority = CertificateAuthority(directory / "authority.pem")
    directives = authority.issue_certificate(directory / "server.pem")
    directives += ["bindaddress 0.0.0.0", "allow", "ntsntpserver time.invalid"]
    with start_nts_servers(directives) as (server,), socket.socket(type=socket.SOCK_DGRAM) as sink:
        sink.bind(("127.0.0.53", 53))
        settings = 'nts_trusted_certificates = "authority.pem"\n' + server.format_table()
        host = Host(directory, [], settings)
        with host.start_daemon():
            host.wait_for_sync()


@pytest.mark.parametrize(
    "check",
    [
        check_ipv6_name_beside_an_ipv4_entry_needs_a_group,
        check_reverse_name_only_gives_a_warning,
        check_redirect_to_a_dual_stack_name,
        check_redirect_to_the_ipv6_address_of_a_listed_server,
        check_restart_resolves_a_conflicting_redirect_again,
        check_redirect_counts_while_the_key_server_does_not_resolve,
        check_redirect_name_gains_a_listed_address,
        check_redirect_name_moves_to_a_listed_address,
        check_reload_ends_exclusion_after_corrected_redirect_lookup,
        check_key_port_in_the_address_selects_ntp_port_123,
        check_redirect_resolves_behind_a_silent_name_server,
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


def test_redirect_fails_over_to_its_second_address(tmp_path: Path) -> None:
    run_in_network_namespace(record_replies_with_silent_first_target, tmp_path, NETWORK, "--mount")
    assert int((tmp_path / "reply_count").read_text()) > 0
