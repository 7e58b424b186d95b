"""curlewd on the real counter against unmodified chronyd servers, which serve the system clock."""

import contextlib
import json
import time
from collections.abc import Iterator
from pathlib import Path

import curlew
import pytest
from chrony import AES_KEY_IDS, KEY_FILE_TEXT, Chronyd, build_server_directives, start_chronyd
from curlew_daemon import Host
from programs import find_free_port, wait_until
from scripted_server import ScriptedServer

SERVER_COUNT = 6
CHECKED_ANSWER_COUNT = 3000
# Enough polls to pass the three that precede the first interleaved measurement.
MIN_REQUEST_COUNT = 6


@contextlib.contextmanager
def start_chronyd_servers(*directives: str) -> Iterator[dict[int, Chronyd]]:
    """Yields the servers by port."""
    with contextlib.ExitStack() as stack:
        servers = {}
        for _ in range(SERVER_COUNT):
            port = find_free_port()
            servers[port] = stack.enter_context(
                start_chronyd(*build_server_directives(port), *directives)
            )
        yield servers


def configure_host(directory: Path, servers: dict[int, Chronyd], server_settings: str) -> Host:
    """The host uses the keys of KEY_FILE_TEXT, and `server_settings` for each server."""
    (directory / "client.keys").write_text(KEY_FILE_TEXT)
    tables = [f'[[server]]\naddress = "127.0.0.1:{port}"\n{server_settings}' for port in servers]
    settings = ['key_file = "client.keys"', 'poll_interval = "200ms"', *tables]
    return Host(directory, [], "\n".join(settings))


def get_packet_count(server: Chronyd, name: str) -> int:
    return int(wait_until(lambda: server.query_fields("serverstats"), "serverstats")[name])


def wait_for_packets(servers: dict[int, Chronyd], name: str) -> None:
    wait_until(
        lambda: all(
            get_packet_count(server, name) >= MIN_REQUEST_COUNT for server in servers.values()
        ),
        f"{MIN_REQUEST_COUNT} of {name} on each server",
    )


def check_answers_hold_system_time(host: Host) -> None:
    clock = curlew.Clock(host.runtime_directory)

    def check_answer() -> bool:
        before_ns = time.time_ns()
        stamp = clock.now()
        after_ns = time.time_ns()
        if stamp is not None:
            assert stamp.earliest_ns <= after_ns
            assert stamp.latest_ns >= before_ns
        return stamp is not None

    for _ in range(CHECKED_ANSWER_COUNT):
        wait_until(check_answer, "an answer")
        time.sleep(0.001)


def test_default_settings_synchronize_to_six_servers(tmp_path: Path) -> None:
    with start_chronyd_servers() as servers:
        host = Host(tmp_path, [f"127.0.0.1:{port}" for port in servers])
        with host.start_daemon():
            host.wait_for_sync()
            check_answers_hold_system_time(host)
            wait_until(lambda: host.get_verdicts() == ["accepted"] * SERVER_COUNT, "six verdicts")
            # A copy of a reply can precede its interleaved timestamp.
            wait_for_packets(servers, "NTP packets received")
            for server in servers.values():
                assert get_packet_count(server, "Interleaved NTP packets") == 0


@pytest.mark.parametrize(
    ("is_interleaved", "key_id"),
    [(False, None), (True, None), (False, AES_KEY_IDS[0]), (True, AES_KEY_IDS[1])],
)
def test_each_mode_interoperates(tmp_path: Path, is_interleaved: bool, key_id: int | None) -> None:
    (tmp_path / "server.keys").write_text(KEY_FILE_TEXT)
    settings = f"interleaved = {str(is_interleaved).lower()}\n{f'key = {key_id}' if key_id else ''}"
    with start_chronyd_servers(f"keyfile {tmp_path}/server.keys") as servers:
        host = configure_host(tmp_path, servers, settings)
        with host.start_daemon():
            host.wait_for_sync()
            check_answers_hold_system_time(host)
            for name, is_expected in [
                ("Interleaved NTP packets", is_interleaved),
                ("Authenticated NTP packets", key_id is not None),
            ]:
                if is_expected:
                    wait_for_packets(servers, name)
                else:
                    assert not any(get_packet_count(server, name) for server in servers.values())
            wait_until(
                lambda: all(
                    source["reply_counts"]["measured"] >= MIN_REQUEST_COUNT
                    for source in host.query_json("sources")["sources"]
                ),
                "measurements from each server",
            )
        # Only the extension field can give less than the header's resolution.
        survey = host.run_control("survey", host.config_path, "--duration=2s", "--json")
        for server in json.loads(survey.stdout)["servers"]:
            assert server["root_distance_ns"] < 15_000


def test_server_that_drops_extension_fields_is_usable(tmp_path: Path) -> None:
    with ScriptedServer() as server:
        server.drops_extension_fields = True
        host = Host(tmp_path, [server.address])
        with host.start_daemon():
            host.wait_for_sync()
            host.read_checked_time()


def test_wrong_key_gives_no_answer(tmp_path: Path) -> None:
    (tmp_path / "server.keys").write_text(f"{AES_KEY_IDS[0]} AES128 HEX:{'ff' * 16}\n")
    with start_chronyd_servers(f"keyfile {tmp_path}/server.keys") as servers:
        host = configure_host(tmp_path, servers, f"key = {AES_KEY_IDS[0]}")
        with host.start_daemon():
            wait_for_packets(servers, "NTP packets received")
            assert curlew.Clock(host.runtime_directory).now() is None
