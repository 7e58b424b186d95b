"""curlewd with NTS, against unmodified chronyd servers."""

import contextlib
import json
import os
import select
import shutil
import signal
import socket
import stat
import threading
import time
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest
from curlew_daemon import Host
from namespaces import requires_mount_namespace, wrap_in_mounts
from nts_servers import CertificateAuthority, NtsServer, start_nts_servers
from programs import build_command, find_free_port, run_program, start_program, wait_until

SERVER_COUNT = 6
NTP_HEADER_SIZE = 48
RELAY_HOST = "127.0.0.2"
SETTINGS = 'poll_interval = "100ms"\nnts_trusted_certificates = "authority.pem"\n'


@pytest.fixture
def authority(tmp_path: Path) -> CertificateAuthority:
    return CertificateAuthority(tmp_path / "authority.pem")


@pytest.fixture
def directives(tmp_path: Path, authority: CertificateAuthority) -> list[str]:
    return authority.issue_certificate(tmp_path / "server.pem")


def configure_host(directory: Path, servers: list[NtsServer], server_settings: str = "") -> Host:
    tables = (server.format_table() + server_settings for server in servers)
    return Host(directory, [], SETTINGS + "".join(tables))


def get_sources(host: Host) -> Any:
    return wait_until(lambda: host.query_json("sources").get("sources"), "the sources")


def get_reply_counts(host: Host, status: str) -> list[int]:
    return [source["reply_counts"][status] for source in get_sources(host)]


def wait_for_replies(host: Host, status: str = "measured", count: int = 10) -> None:
    """Waits for `count` further replies with `status` from each server."""
    start_counts = get_reply_counts(host, status)
    wait_until(
        lambda: all(
            current >= start + count
            for start, current in zip(start_counts, get_reply_counts(host, status), strict=True)
        ),
        f"{count} replies with the status {status}",
    )


def wait_for_cause(host: Host, cause: str) -> None:
    wait_until(lambda: cause in host.run_control("status").stdout, f"{cause!r} in the status")


def test_six_servers_across_restarts_and_key_rotations(
    tmp_path: Path, directives: list[str]
) -> None:
    # A cookie is valid for at most three rotations.
    with start_nts_servers(*[[*directives, "ntsrotate 2"]] * SERVER_COUNT) as servers:
        host = configure_host(tmp_path, servers, "interleaved = true\n")
        with host.start_daemon():
            host.wait_for_sync()
            wait_for_replies(host, count=80)
            host.read_checked_time()
            assert get_reply_counts(host, "authentication_failed") == [0] * SERVER_COUNT
            for server in servers:
                assert server.get_handshake_count() == 1
                assert server.get_count("Interleaved NTP packets") > 0
                # The restarted server has new keys, and answers the old cookies with a NAK.
                server.restart()
            wait_for_replies(host)
            host.read_checked_time()
            for server, source in zip(servers, get_sources(host), strict=True):
                assert server.get_handshake_count() == 1
                assert source["error"] is None
                # Only the fine root distance can give less than the header's resolution.
                assert source["root_distance_ns"] < 15_000


def test_restart_and_reload_need_no_key_establishment(
    tmp_path: Path, directives: list[str]
) -> None:
    with start_nts_servers(directives) as (server,):
        host = configure_host(tmp_path, [server])
        session_path = host.state_directory / "nts-sessions"
        with host.start_daemon(umask=0):
            wait_until(session_path.exists, "the session file")
        assert stat.S_IMODE(session_path.stat().st_mode) == 0o600

        with host.start_daemon() as daemon:
            host.wait_for_status(process_id=daemon.pid)
            wait_for_replies(host)
            host.config_path.write_text("dscp = 46\n" + host.config_path.read_text())
            daemon.send_signal(signal.SIGHUP)
            host.wait_for_status(reload_count=1)
            wait_for_replies(host)
        assert server.get_handshake_count() == 1

        session_path.write_bytes(session_path.read_bytes()[:-1])
        with host.start_daemon() as daemon:
            host.wait_for_status(process_id=daemon.pid)
            wait_for_replies(host)
        assert server.get_handshake_count() == 2

        # The saved session does not outlive the trust in its certificate.
        CertificateAuthority(tmp_path / "authority.pem")
        with host.start_daemon():
            wait_for_cause(host, "invalid certificate")
            assert get_reply_counts(host, "measured") == [0]


def test_root_that_is_reissued_for_a_later_period_silences_no_server(
    tmp_path: Path, authority: CertificateAuthority, directives: list[str]
) -> None:
    authority.reissue_root((1, 200))
    authority.reissue_root((2, 3650))
    with start_nts_servers(directives) as servers:
        host = configure_host(tmp_path, servers)
        with host.start_daemon():
            wait_for_replies(host, count=3)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_keys_do_not_return_with_earlier_trusted_certificates(
    tmp_path: Path, authority: CertificateAuthority, directives: list[str], is_restarted: bool
) -> None:
    text = authority.path.read_text()
    with start_nts_servers(directives) as (server,), contextlib.ExitStack() as stack:
        host = configure_host(tmp_path, [server])
        daemon = stack.enter_context(host.start_daemon())
        for reload_count, comment in enumerate(["changed\n", ""], 1):
            wait_for_replies(host, count=3)
            authority.path.write_text(comment + text)
            if is_restarted:
                daemon.terminate()
                daemon.wait()
                daemon = stack.enter_context(host.start_daemon())
                host.wait_for_status(process_id=daemon.pid)
            else:
                daemon.send_signal(signal.SIGHUP)
                host.wait_for_status(reload_count=reload_count)
        wait_for_replies(host, count=3)
        assert server.get_handshake_count() == 3


@requires_mount_namespace
def test_stalled_lookup_of_a_redirect_times_out(tmp_path: Path, directives: list[str]) -> None:
    os.mkfifo(tmp_path / "hosts")
    (tmp_path / "nsswitch.conf").write_text("hosts: files\n")
    mounts = {tmp_path / name: Path("/etc") / name for name in ("hosts", "nsswitch.conf")}
    with start_nts_servers([*directives, "ntsntpserver time.invalid"]) as servers:
        host = configure_host(tmp_path, servers)
        command = build_command("curlewd", "--config", host.config_path)
        with start_program(*wrap_in_mounts(mounts, command)):
            wait_for_cause(host, "cannot resolve time.invalid: timed out")


def test_certificate_that_expired_before_a_crash_stays_rejected(
    tmp_path: Path, authority: CertificateAuthority
) -> None:
    directives = authority.issue_certificate(tmp_path / "server.pem")
    lifetime_s = 8
    stolen = authority.issue_certificate(
        tmp_path / "stolen.pem", validity_days=(-1, lifetime_s / 86400)
    )
    expiry_s = time.time() + lifetime_s
    with start_nts_servers(directives) as servers:
        host = configure_host(tmp_path, servers)
        with host.start_daemon():
            host.wait_for_sync()
            wait_until(lambda: time.time() > expiry_s, "the expiry")
            wait_for_replies(host)
    # Only the session file survives.
    shutil.rmtree(host.runtime_directory)
    for path in host.state_directory.glob("calibration*"):
        path.unlink()
    with start_nts_servers(stolen) as servers:
        host = configure_host(tmp_path, servers)
        with host.start_daemon():
            wait_for_cause(host, "certificate expired at")
            # Key establishment fails, so no request gets the chance of an earlier time.
            assert servers[0].get_count("NTP packets received") == 0


def test_each_faulty_server_is_silent_with_its_cause(
    tmp_path: Path, authority: CertificateAuthority, directives: list[str]
) -> None:
    issue = authority.issue_certificate
    expired_authority = CertificateAuthority(tmp_path / "expired-authority.pem", (-900, -400))
    authority.path.write_text(authority.path.read_text() + expired_authority.path.read_text())
    authority_expiry = (datetime.now(UTC) - timedelta(days=400)).year
    directives_by_cause = {
        f"certificate expired at {authority_expiry}": expired_authority.issue_certificate(
            tmp_path / "orphan.pem"
        ),
        "unable to get local issuer": CertificateAuthority(
            tmp_path / "other.pem"
        ).issue_certificate(tmp_path / "untrusted.pem"),
        "IP address mismatch": issue(tmp_path / "misnamed.pem", names=("localhost",)),
        "certificate expired at": issue(tmp_path / "expired.pem", validity_days=(-9, -1)),
        "certificate is not valid before": issue(tmp_path / "early.pem", validity_days=(1, 9)),
        "Connection refused": [],
        "timed out": [],
    }
    good_directives = [directives] * 3
    with (
        start_nts_servers(*directives_by_cause.values(), *good_directives) as servers,
        socket.create_server(("127.0.0.1", servers[len(directives_by_cause) - 1].key_port)),
    ):
        host = configure_host(tmp_path, servers)
        host.config_path.write_text("tolerated_liars = 1\n" + host.config_path.read_text())
        with host.start_daemon():
            host.wait_for_sync()
            for index, cause in enumerate(directives_by_cause):
                wait_for_cause(host, cause)
                source = get_sources(host)[index]
                assert cause in source["error"]
                assert source["reply_counts"]["measured"] == 0
        for server in servers:
            plain_count = server.get_count("NTP packets received")
            assert plain_count == server.get_count("Authenticated NTP packets")


def test_certificate_must_have_the_configured_name(
    tmp_path: Path, authority: CertificateAuthority, directives: list[str]
) -> None:
    misnamed = authority.issue_certificate(tmp_path / "misnamed.pem", ("127.0.0.1", "ntp.invalid"))
    with start_nts_servers(directives, directives, misnamed) as servers:
        tables = list(map(NtsServer.format_table, servers, ["localhost", "[::1]", "localhost"]))
        tables[1] += 'group = "ipv6"\n'
        host = Host(tmp_path, [], SETTINGS + "".join(tables))
        with host.start_daemon():
            wait_for_cause(host, "invalid certificate for localhost: hostname mismatch")
            wait_until(lambda: all(get_reply_counts(host, "measured")[:2]), "two servers")


def test_lookups_do_not_lower_the_liar_count(tmp_path: Path, directives: list[str]) -> None:
    """A forged lookup must not leave one authenticated server with the only vote."""
    with start_nts_servers(directives, directives) as (first, second):
        tables = [first.format_table(), first.format_table("localhost"), second.format_table()]
        host = Host(tmp_path, [], SETTINGS + "".join(tables))
        with host.start_daemon():
            expected = ["accepted", "duplicate", "accepted"]
            wait_until(lambda: host.get_verdicts() == expected, "a duplicate")
            assert host.query_json("status")["tolerated_liar_count"] == 1


def test_entries_redirected_to_one_server_have_one_vote(
    tmp_path: Path, directives: list[str]
) -> None:
    with start_nts_servers(directives, directives) as (first, second):
        # The key server names its own NTP port.
        tables = [first.format_table().replace(f":{first.port}", f":{port}") for port in (123, 124)]
        host = Host(tmp_path, [], SETTINGS + "".join(tables) + second.format_table())
        with host.start_daemon():
            expected = ["accepted", "duplicate", "accepted"]
            wait_until(lambda: host.get_verdicts() == expected, "a duplicate")
            assert f"leads to 127.0.0.1:{first.port}" in get_sources(host)[1]["reason"]


@pytest.mark.parametrize("offset_days", [-3650, -5, 3650])
def test_system_clock_does_not_decide_validity(
    tmp_path: Path, authority: CertificateAuthority, directives: list[str], offset_days: int
) -> None:
    expired = authority.issue_certificate(tmp_path / "expired.pem", validity_days=(-9, -1))
    with start_nts_servers(directives, expired) as servers:
        host = configure_host(tmp_path, servers)
        options = ("-m", "--exclude-monotonic", "-f", f"{offset_days:+}d")
        command = build_command("curlewd", "--config", host.config_path)
        with start_program(shutil.which("faketime") or "faketime", *options, *command):
            wait_for_cause(host, "certificate expired at")
            wait_until(lambda: get_reply_counts(host, "measured")[0], "a measurement")
            assert get_reply_counts(host, "measured")[1] == 0


@contextlib.contextmanager
def start_relay(port: int, rewrite_reply: Callable[[bytes], list[bytes]]) -> Iterator[None]:
    """Forwards each request from RELAY_HOST to 127.0.0.1, and its reply back."""
    stop_event = threading.Event()

    def forward_packets() -> None:
        while not stop_event.is_set():
            if select.select([listener], [], [], 0.05)[0]:
                request, client_address = listener.recvfrom(1500)
                upstream.sendto(request, ("127.0.0.1", port))
                for reply in rewrite_reply(upstream.recv(1500)):
                    listener.sendto(reply, client_address)

    with (
        socket.socket(type=socket.SOCK_DGRAM) as listener,
        socket.socket(type=socket.SOCK_DGRAM) as upstream,
    ):
        listener.bind((RELAY_HOST, port))
        upstream.settimeout(60)
        thread = threading.Thread(target=forward_packets)
        thread.start()
        try:
            yield
        finally:
            stop_event.set()
            thread.join()


@pytest.mark.parametrize("fault", ["altered", "replayed", "stripped"])
def test_modified_replies_are_dropped(tmp_path: Path, directives: list[str], fault: str) -> None:
    is_faulty = False
    last_valid_reply = b""

    def rewrite_reply(reply: bytes) -> list[bytes]:
        nonlocal last_valid_reply
        if not is_faulty:
            last_valid_reply = reply
            return [reply]
        last_index = NTP_HEADER_SIZE - 1
        return {
            "altered": [
                reply[:last_index] + bytes([reply[last_index] ^ 1]) + reply[last_index + 1 :]
            ],
            "replayed": [last_valid_reply],
            "stripped": [reply[:NTP_HEADER_SIZE]],
        }[fault]

    with (
        start_nts_servers([*directives, f"ntsntpserver {RELAY_HOST}"]) as (server,),
        start_relay(server.port, rewrite_reply),
    ):
        host = configure_host(tmp_path, [server])
        with host.start_daemon():
            wait_for_replies(host, count=3)
            is_faulty = True
            wait_for_cause(host, "the replies fail authentication")
            measured_counts = get_reply_counts(host, "measured")
            wait_for_replies(host, "authentication_failed")
            assert get_reply_counts(host, "measured") == measured_counts
            is_faulty = False
            wait_for_replies(host, count=3)


def test_survey_authenticates(tmp_path: Path, directives: list[str]) -> None:
    with start_nts_servers(directives, directives, []) as servers:
        host = configure_host(tmp_path, servers)
        result = host.run_control("survey", host.config_path, "--duration=2s", "--json")
        errors = [server["error"] for server in json.loads(result.stdout)["servers"]]
        assert errors[:2] == [None, None]
        assert "Connection refused" in errors[2]
        for server in servers:
            assert server.get_count("NTP packets received") == server.get_count(
                "Authenticated NTP packets"
            )
        output = host.run_control("survey", host.config_path, "--duration=1s").stdout
        assert all(f"nts = true\nnts_port = {server.key_port}\n" in output for server in servers)


@pytest.mark.parametrize(
    ("settings", "server_settings", "expected_error"),
    [
        ("", "nts_port = 4461", "nts_port: requires nts = true"),
        ("", "nts = true\nnts_port = 0", "nts_port"),
        ('key_file = "keys"', "nts = true\nkey = 1", "nts: conflicts with key"),
        ('nts_trusted_certificates = "missing"', "nts = true", "No such file"),
        ('nts_trusted_certificates = "keys"', "nts = true", "found no certificate"),
        ('nts_trusted_certificates = "cut.pem"', "nts = true", "certificate 2 is malformed"),
    ],
)
def test_check_config_names_the_error(
    tmp_path: Path,
    authority: CertificateAuthority,
    settings: str,
    server_settings: str,
    expected_error: str,
) -> None:
    (tmp_path / "keys").write_text(f"1 AES128 HEX:{'00' * 16}\n")
    (tmp_path / "cut.pem").write_text((authority.path.read_text() * 2)[:-100])
    table = f'[[server]]\naddress = "127.0.0.1:{find_free_port()}"\n{server_settings}'
    result = run_program(
        "curlewctl", "check-config", Host(tmp_path, [], f"{settings}\n{table}").config_path
    )
    assert result.returncode == 2
    assert expected_error in result.stderr


def test_check_config_warns_if_plain_servers_exceed_the_liar_count(
    tmp_path: Path, authority: CertificateAuthority
) -> None:
    authority.path.write_bytes(
        b"\xef\xbb\xbf" + authority.path.read_bytes().replace(b"\n", b"\r\n")
    )
    host = Host(tmp_path, ["127.0.0.2", "127.0.0.3"], SETTINGS + NtsServer([]).format_table())
    result = host.run_control("check-config", host.config_path)
    assert result.returncode == 0
    assert "have neither nts nor key" in result.stderr


@pytest.mark.usefixtures("authority")
@pytest.mark.parametrize("has_key", [False, True])
def test_check_config_warns_of_plain_servers_without_any_nts_server(
    tmp_path: Path, has_key: bool
) -> None:
    (tmp_path / "keys").write_text(f"1 AES128 HEX:{'ab' * 16}\n")
    keyed_settings = 'key_file = "keys"\n[[server]]\naddress = "127.0.0.4"\nkey = 1\n'
    host = Host(tmp_path, ["127.0.0.2", "127.0.0.3"], keyed_settings if has_key else SETTINGS)
    result = host.run_control("check-config", host.config_path)
    assert result.returncode == 0
    assert "have neither nts nor key" in result.stderr
