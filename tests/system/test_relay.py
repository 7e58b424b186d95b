"""curlew-server --relay beside a real curlewd. The original servers serve the system clock."""

import contextlib
import json
import signal
import socket
import struct
import subprocess
import time
import urllib.request
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
from checked_readers import start_checked_readers
from chrony import KEY_FILE_TEXT, start_chronyd
from curlew_daemon import Host, start_local_servers
from curlew_server import CurlewServer, start_curlew_server
from ntp_packet import (
    CLIENT_FLAGS,
    HEADER,
    Packet,
    decode_packet,
    decode_timestamp,
    open_server_socket,
    receive_datagram,
)
from programs import Process, pause_processes, run_program, start_program, stop_process, wait_until
from scripted_server import get_addresses, start_scripted_servers

RELAY_STRATUM = 8
FINE_ROOT_FIELD = struct.pack("!HHIII12x", 0xF323, 28, 0xF5BEDD9A, 2**32 - 1, 2**32 - 1)


@dataclass
class Relay:
    host: Host
    daemon: Process
    server: CurlewServer

    @property
    def address(self) -> str:
        return f"127.0.0.1:{self.server.port}"

    @property
    def process_ids(self) -> list[int]:
        return [self.daemon.pid, self.server.process.pid]


@dataclass
class Exchange:
    send_ns: int
    reply: Packet
    distance_ns: float
    arrival_ns: int

    @property
    def is_synchronized(self) -> bool:
        return self.reply.flags >> 6 != 3


def make_host(directory: Path, addresses: Sequence[str], settings: str = "") -> Host:
    directory.mkdir()
    return Host(directory, addresses, settings)


@contextlib.contextmanager
def start_relay(
    directory: Path, addresses: Sequence[str], *arguments: object, settings: str = "relay = true"
) -> Iterator[Relay]:
    host = make_host(directory, addresses, settings)
    with (
        start_curlew_server("--relay", host.runtime_directory, "--threads=1", *arguments) as server,
        host.start_daemon() as daemon,
    ):
        yield Relay(host, daemon, server)


def query_relay(port: int, origin: int = 0) -> Exchange:
    """A nonzero `origin` asks for an interleaved reply, whose origin is then 1."""
    request = Packet(CLIENT_FLAGS, origin=origin, receive=1, transmit=2).encode() + FINE_ROOT_FIELD
    with open_server_socket("127.0.0.1", 0) as client_socket:
        client_socket.settimeout(60)
        send_ns = time.time_ns()
        client_socket.sendto(request, ("127.0.0.1", port))
        datagram, arrival_ns, _ = receive_datagram(client_socket)
    reply = decode_packet(datagram)
    assert reply
    dispersion = int.from_bytes(datagram[HEADER.size + 12 : HEADER.size + 16])
    return Exchange(send_ns, reply, dispersion * 1e9 / 2**28, arrival_ns)


def wait_for_relay(relay: Relay, is_synchronized: bool = True) -> None:
    wait_until(
        lambda: query_relay(relay.server.port).is_synchronized == is_synchronized,
        f"a reply with is_synchronized={is_synchronized}",
        timeout=300,
    )


def wait_for_log(server: CurlewServer, text: str) -> None:
    assert server.process.stderr is not None
    assert any(text in line for line in server.process.stderr)


@pytest.fixture(scope="module")
def origins() -> Iterator[list[str]]:
    with start_local_servers(4) as addresses:
        yield addresses


@pytest.fixture(scope="module")
def keyed_relay(origins: list[str], tmp_path_factory: pytest.TempPathFactory) -> Iterator[Relay]:
    directory = tmp_path_factory.mktemp("keyed")
    (directory / "keys").write_text(KEY_FILE_TEXT)
    arguments = ("--key-file", directory / "keys", "--metrics-listen=127.0.0.1:0", "--single-link")
    with start_relay(directory / "relay", origins, *arguments) as relay:
        relay.host.wait_for_rate()
        yield relay


@pytest.mark.parametrize("options", ["", "xleave extfield F323 key 7"])
def test_chronyd_synchronizes_to_a_relay(keyed_relay: Relay, tmp_path: Path, options: str) -> None:
    (tmp_path / "keys").write_text(KEY_FILE_TEXT)
    source = f"server 127.0.0.1 port {keyed_relay.server.port} minpoll -4 maxpoll -4 {options}"
    answer = "Yes" if options else "No"
    expected_fields = {"Interleaved": answer, "Authenticated": answer, "NTP tests": "111 111 1111"}
    with start_chronyd(f"keyfile {tmp_path / 'keys'}", source) as chronyd:

        def is_tracking() -> bool:
            fields = chronyd.query_fields("tracking")
            offset_s = float(fields["System time"].split()[0])
            return fields["Stratum"] == str(RELAY_STRATUM + 1) and offset_s < 100e-6

        wait_until(
            lambda: expected_fields.items() <= chronyd.query_fields("ntpdata").items(),
            f"a measurement with {expected_fields}",
        )
        wait_until(is_tracking, "synchronization")


def test_basic_and_interleaved_timestamps_hold_true_time(keyed_relay: Relay) -> None:
    previous = query_relay(keyed_relay.server.port)
    interleaved_count = 0
    for index in range(5000):
        exchange = query_relay(keyed_relay.server.port, previous.reply.receive * (index % 10 != 0))
        assert exchange.reply.stratum == RELAY_STRATUM
        assert exchange.distance_ns < 1e6
        is_interleaved = exchange.reply.origin == 1
        interleaved_count += is_interleaved
        for timestamp, source in [
            (exchange.reply.receive, exchange),
            (exchange.reply.transmit, previous if is_interleaved else exchange),
        ]:
            assert source.send_ns <= decode_timestamp(timestamp) + exchange.distance_ns
            assert decode_timestamp(timestamp) - exchange.distance_ns <= source.arrival_ns
        previous = exchange
    assert interleaved_count > 3000


def test_request_is_timestamped_on_arrival_and_not_when_it_is_read(keyed_relay: Relay) -> None:
    query_relay(keyed_relay.server.port)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as client_socket:
        client_socket.settimeout(60)
        # The kernel's timestamp applies only to a request from after the segment's start.
        with pause_processes(keyed_relay.process_ids):
            time.sleep(0.02)
            client_socket.sendto(
                Packet(CLIENT_FLAGS).encode(), ("127.0.0.1", keyed_relay.server.port)
            )
            time.sleep(0.2)
            keyed_relay.server.process.send_signal(signal.SIGCONT)
            reply = decode_packet(client_socket.recv(1024))
    assert reply
    assert decode_timestamp(reply.transmit) - decode_timestamp(reply.receive) > 100e6


def test_metrics_describe_the_relay(keyed_relay: Relay) -> None:
    assert keyed_relay.server.process.stdout is not None
    url = f"http://{keyed_relay.server.process.stdout.readline().split()[-1]}/metrics"
    text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url).read().decode()
    values = dict(line.split() for line in text.splitlines() if line.startswith("curlew"))
    assert values["curlew_ntp_server_synchronized"] == "1"
    assert values["curlew_ntp_server_relay_declared"] == "0"
    assert 0 < float(values["curlew_ntp_server_root_dispersion_seconds"]) < 1e-3


def test_relay_serves_the_page_and_not_the_system_clock(tmp_path: Path) -> None:
    with start_scripted_servers(1) as servers:
        servers[0].offset_ns = 500_000_000
        with start_relay(tmp_path / "relay", get_addresses(servers)) as relay:
            relay.host.wait_for_rate()
            exchange = query_relay(relay.server.port)
            receive_ns = decode_timestamp(exchange.reply.receive) - servers[0].offset_ns
            assert exchange.send_ns - 1e6 <= receive_ns <= exchange.arrival_ns + 1e6
            servers[0].is_silent = True
            wait_for_relay(relay, is_synchronized=False)
            assert query_relay(relay.server.port).reply.stratum == 0
            wait_for_log(relay.server, "the host is unsynchronized")


def test_relay_says_why_it_does_not_serve(origins: list[str], tmp_path: Path) -> None:
    host = Host(tmp_path, origins)
    with start_curlew_server("--relay", host.runtime_directory) as server:
        wait_for_log(server, "has no clock page")
        assert not query_relay(server.port).is_synchronized
        with host.start_daemon() as daemon:
            wait_for_log(server, "lacks relay = true")
            assert not query_relay(server.port).is_synchronized
            host.config_path.write_text("relay = true\n" + host.config_path.read_text())
            daemon.send_signal(signal.SIGHUP)
            wait_for_log(server, "the relay is synchronized")
            assert query_relay(server.port).is_synchronized


def test_relay_takes_no_time_from_a_relay(keyed_relay: Relay, tmp_path: Path) -> None:
    with start_relay(tmp_path / "second", [keyed_relay.address]) as relay:
        wait_until(lambda: "relay = true" in relay.host.run_control("sources").stdout, "the reason")
        assert relay.host.query_json("status")["exchange_count"] == 0
        assert not query_relay(relay.server.port).is_synchronized


def test_relay_polls_at_least_four_times_a_second_by_default(keyed_relay: Relay) -> None:
    sources = keyed_relay.host.query_json("sources")["sources"]
    assert max(source["poll_interval_ns"] for source in sources) <= 250_000_000


def test_fleet_audit_follows_a_later_contradiction_of_the_relay(tmp_path: Path) -> None:
    with start_scripted_servers(1) as servers:
        servers[0].offset_ns = -20_000_000
        with start_relay(tmp_path / "relay", get_addresses(servers)) as relay:
            relay.host.wait_for_rate()
            host = make_host(tmp_path / "host", [relay.address])
            with host.start_daemon() as daemon:
                host.wait_for_rate()
                stop_process(daemon, signal.SIGTERM)
            servers[0].offset_ns = 0
            wait_until(lambda: relay.host.query_json("status")["contradiction_count"], "the step")
            relay.host.wait_for_status(status="synchronized")
            stop_process(relay.daemon, signal.SIGTERM)

    def audit_host(*other_hosts: Host) -> Any:
        directories = (entry.state_directory for entry in (host, *other_hosts))
        result = run_program("curlewctl", "audit", "--tolerance=1ms", "--json", *directories)
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)

    alone = audit_host()["hosts"][0]
    assert alone["contradicted_ns"] == 0 < alone["proved_ns"]
    in_fleet = audit_host(relay.host)["hosts"][0]
    assert in_fleet["proved_ns"] == 0 < in_fleet["contradicted_ns"]
    assert "faulty_relay" in json.dumps(in_fleet)


def test_survey_proposes_no_max_error_for_a_relay(keyed_relay: Relay, tmp_path: Path) -> None:
    config_path = tmp_path / "draft.toml"
    config_path.write_text(f'[[server]]\naddress = "{keyed_relay.address}"\nmax_error = "1us"\n')
    result = run_program("curlewctl", "survey", "--duration=10s", config_path)
    assert "max_error never applies" in result.stdout + result.stderr


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["--relay=run", "--local"], "--local"),
        (["--relay=run", "--max-error=1us"], "--max-error"),
        (["--relay=run", "--stratum=1"], "--stratum"),
        (["--relay", __file__], "must name the runtime directory"),
        (["--max-slew-ppm=10"], "--relay"),
    ],
)
def test_invalid_options_are_refused(arguments: list[str], expected_message: str) -> None:
    result = run_program("curlew-server", "--listen=127.0.0.1:0", *arguments, timeout=60)
    assert result.returncode == 2
    assert expected_message in result.stderr


def test_faults_of_relays_and_servers_cost_no_answer_under_load(
    origins: list[str], tmp_path: Path
) -> None:
    """Relays 0 to 3 poll six servers, of which two lie. Relays 4 and 5 follow a source each."""
    with contextlib.ExitStack() as stack:
        liars = stack.enter_context(start_scripted_servers(2))
        private_sources = stack.enter_context(start_scripted_servers(2))
        source_lists = [origins + get_addresses(liars)] * 4 + [[s.address] for s in private_sources]
        relays = [
            stack.enter_context(start_relay(tmp_path / f"relay{index}", addresses, "--single-link"))
            for index, addresses in enumerate(source_lists)
        ]
        for relay in relays:
            relay.host.wait_for_rate()
            load = ("--port", relay.server.port, "--hosts=4000", "--threads=1", "--duration=1h")
            arguments = (*load, "--lockstep", "--interleaved")
            stack.enter_context(
                start_program("ntp_load_generator", *arguments, stdout=subprocess.DEVNULL)
            )
        host = make_host(tmp_path / "host", [relay.address for relay in relays])
        stack.enter_context(host.start_daemon())
        host.wait_for_rate()
        readers = stack.enter_context(start_checked_readers(host.runtime_directory, 1))
        unanswered_count = readers.wait_for_answers()["unanswered"]

        def check_answers(relay_index: int) -> None:
            """Requires fresh answers while that relay is polled ten more times."""

            def count_requests() -> int:
                assert readers.check_totals()["unanswered"] == unanswered_count
                return int(host.query_json("sources")["sources"][relay_index]["request_count"])

            end_count = count_requests() + 10
            wait_until(lambda: count_requests() >= end_count, "ten polls")
            host.wait_for_status(status="synchronized")

        with pause_processes(relays[0].process_ids):
            check_answers(0)
        for source in private_sources:
            source.is_silent = True
        check_answers(4)

        for source in liars + private_sources:
            source.offset_ns = 5_000_000
            source.is_silent = False
        wait_until(lambda: host.get_verdicts()[4:] == ["falseticker"] * 2, "two lying relays")
        check_answers(4)
        relays[1].daemon.kill()
        check_answers(1)
        stack.enter_context(relays[1].host.start_daemon())
        relays[1].host.wait_for_quorum()
        relays[2].server.process.kill()
        check_answers(2)
        assert host.query_json("status")["contradiction_count"] == 0
