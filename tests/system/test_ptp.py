"""Runs curlewd with Debian's ptp4l and chronyd, in network namespaces.

Hardware clocks are those of tests/system/nic_mock, which redirects every /dev/ptp path.
"""

import contextlib
import csv
import grp
import json
import os
import signal
import stat
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from checked_readers import start_checked_readers
from chrony import start_chronyd
from curlew_daemon import Host
from network_namespace import run_in_network_namespace
from programs import BUILD_DIRECTORY, SOURCE_DIRECTORY, build_command, run_program, wait_until
from ptp4l import SERVER_OPTIONS, LockedPortProxy, NetworkNamespace, Ptp4l, run_ip, start_ptp4l

PTP_ADDRESS = "10.1.0.2"
NEAR_ADDRESSES = ["10.1.0.3", "10.1.0.4"]
FAR_ADDRESSES = ["10.2.0.2", "10.2.0.3", "10.2.0.4"]
FAST_POLLS = 'poll_interval = "250ms"\n'
# With this envelope, the bound reaches 1 ms within HOLDOVER_SECONDS of the last quorum.
SHORT_HOLDOVER = "[oscillator]\nmax_rate_change_ppm_per_s = 10\nmax_baseline_deviation_ppm = 500\n"
HOLDOVER_SECONDS = 15
PTP_TABLE = f"""
[[server]]
name = "ptp"
protocol = "ptp"
address = "{PTP_ADDRESS}"
max_error = "2us"
"""
# As the packaged unit does with the drop-in of docs/ptp.md.
UNIT_CAPABILITIES = "--bounding-set=-all,+net_bind_service"


def make_host(directory: Path, addresses: list[str], settings: str) -> Host:
    host = Host(directory, addresses, settings)
    host.program = ["/usr/bin/setpriv", UNIT_CAPABILITIES, *build_command("curlewd")]
    return host


def make_site() -> NetworkNamespace:
    addresses = [f"{address}/24" for address in (PTP_ADDRESS, *NEAR_ADDRESSES)]
    return NetworkNamespace(
        "lan", ["10.1.0.1/24", "10.1.0.9/24", "fd00::1/64"], [*addresses, "fd00::2/64"]
    )


def start_ptp_server(
    stack: contextlib.ExitStack, site: NetworkNamespace, directory: Path, *options: str
) -> Ptp4l:
    with site.enter_namespace():
        server = stack.enter_context(
            start_ptp4l(directory / "server", "lan", *SERVER_OPTIONS, *options)
        )
    server.wait_for_state("MASTER")
    return server


def start_ntp_servers(
    stack: contextlib.ExitStack, namespace: NetworkNamespace, addresses: list[str]
) -> None:
    with namespace.enter_namespace():
        for address in addresses:
            stack.enter_context(
                start_chronyd("port 123", f"bindaddress {address}", "allow", "local stratum 1")
            )


def wait_for_source(host: Host, verdict: str, text: str = "") -> Any:
    """Returns the first source, once it has `verdict`, and `text` in its error or reason."""
    sources: list[Any] = []

    def has_verdict() -> bool:
        sources[:] = host.query_json("sources").get("sources", [])[:1]
        return any(
            source["verdict"] == verdict and text in (source["error"] or source["reason"])
            for source in sources
        )

    try:
        wait_until(has_verdict, f"the verdict {verdict} with '{text}'")
    except TimeoutError as error:
        raise AssertionError(sources) from error
    return sources[0]


def wait_for_exchanges(host: Host, count: int = 5) -> Any:
    def get_count() -> int:
        return int(wait_for_source(host, "accepted")["exchange_count"])

    min_count = get_count() + count
    wait_until(lambda: get_count() >= min_count, f"{count} more exchanges")
    return wait_for_source(host, "accepted")


@contextlib.contextmanager
def start_two_sites(directory: Path) -> Iterator[tuple[Host, Ptp4l]]:
    site = make_site()
    far_site = NetworkNamespace("wan", ["10.2.0.1/24"], [f"{item}/24" for item in FAR_ADDRESSES])
    settings = f'tolerated_liars = 2\ntrace_file = "trace.csv"\n{FAST_POLLS}{SHORT_HOLDOVER}'
    with contextlib.ExitStack() as stack:
        start_ntp_servers(stack, site, NEAR_ADDRESSES)
        start_ntp_servers(stack, far_site, FAR_ADDRESSES)
        server = start_ptp_server(stack, site, directory, "inhibit_multicast_service 1")
        yield make_host(directory, NEAR_ADDRESSES + FAR_ADDRESSES, settings + PTP_TABLE), server


def check_ptp_server_keeps_the_bound_through_a_wan_cut(directory: Path) -> None:
    with start_two_sites(directory) as (host, server), host.start_daemon() as daemon:
        host.wait_for_rate()
        source = wait_for_exchanges(host)
        assert (source["kind"], source["grandmaster"]["clock_class"]) == ("ptp", 6)
        assert source["address"] == f"{PTP_ADDRESS}:319"
        identity = server.query_fields("GET DEFAULT_DATA_SET")["clockIdentity"]
        assert f"{identity} for ptp (class 6)" in host.run_control("status").stdout
        assert 'server_clock_class{server="ptp"} 6' in host.run_control("metrics").stdout
        with start_checked_readers(host.runtime_directory, 1) as readers:
            start_totals = readers.wait_for_answers()
            run_ip("link set wan down")
            time.sleep(2 * HOLDOVER_SECONDS)
            assert readers.check_totals()["unanswered"] == start_totals["unanswered"]
            assert host.get_verdicts() == ["accepted"] * 3 + ["silent"] * 3
            answer = host.query_json("now")
            assert (answer["status"], answer["route_compensated"]) == ("synchronized", False)
            print(f"bound with the WAN cut: {answer['bound_ns']} ns")

            # The two NTP servers alone prove nothing, and a server in holdover is no third.
            server.set_grandmaster(clock_class=7)
            wait_for_source(host, "silent", "the clock class is 7")
            host.wait_for_status(state="unsynchronized")
            server.set_grandmaster()
            readers.wait_for_answers()
        daemon.terminate()
        assert daemon.wait() == 0

    # The bound that rests on no declaration had only its holdover after the cut.
    audit = host.run_control(
        "audit", "--json", "--tolerance=1ms", "--state-dir", host.state_directory
    )
    report = json.loads(audit.stdout)
    assert report["servers"][0]["references"] == [{"stratum": 1, "id": "PTP"}]
    assert report["servers"][0]["max_error_ns"] == 2000
    declared_ns = report["proved_ns"] - report["proved_without_declarations_ns"]
    assert HOLDOVER_SECONDS * 1e9 < declared_ns < report["proved_ns"]

    with (directory / "trace.csv").open() as file:
        rows = [row for row in csv.DictReader(file) if row["server"] == "ptp"]
    assert {row["root_distance_ns"] for row in rows} == {"2000"}


def check_server_that_is_37_seconds_wrong_is_outvoted(directory: Path) -> None:
    with start_two_sites(directory) as (host, server):
        server.set_grandmaster(announces_tai=True)
        with host.start_daemon():
            host.wait_for_rate()
            with start_checked_readers(host.runtime_directory, 1) as readers:
                start_totals = readers.wait_for_answers()
                wait_for_source(host, "falseticker", "its time is 37 s behind")
                server.set_grandmaster()
                wait_for_exchanges(host)
                server.set_grandmaster(announces_tai=True)
                wait_for_source(host, "falseticker", "its time is 37 s behind")
                assert readers.check_totals()["unanswered"] == start_totals["unanswered"]
            assert host.get_verdicts()[1:] == ["accepted"] * 5


def check_restarts_reloads_and_replay(directory: Path) -> None:
    site = make_site()
    host = make_host(directory, [], f'trace_file = "trace.csv"\n{FAST_POLLS}{PTP_TABLE}')
    with host.start_daemon() as daemon, contextlib.ExitStack() as stack:
        wait_for_source(host, "silent")
        for _ in range(2):
            stack.close()
            start_ptp_server(stack, site, directory)
            wait_for_exchanges(host)
            host.read_checked_time()
        config = host.config_path.read_text()
        host.config_path.write_text(config + "domain = 4\n")
        daemon.send_signal(signal.SIGHUP)
        wait_for_source(host, "silent", "does not answer the unicast negotiation in domain 4")

        stack.close()
        start_ptp_server(stack, site, directory, "network_transport UDPv6")
        host.config_path.write_text(config.replace(PTP_ADDRESS, "[fd00::2]"))
        daemon.send_signal(signal.SIGHUP)
        assert wait_for_exchanges(host, 10)["address"] == "[fd00::2]:319"
        host.read_checked_time()
        daemon.terminate()
        assert daemon.wait() == 0

    trace_path = directory / "trace.csv"
    with trace_path.open() as file:
        last_row = [row for row in csv.DictReader(file) if row["kind"] == "exchange"][-1]
    query = dict.fromkeys(last_row, "") | {
        "kind": "query",
        "counter_receive": last_row["counter_receive"],
    }
    with trace_path.open("a") as file:
        print(",".join(query.values()), file=file)
    result = run_program("curlewctl", "replay", trace_path)
    assert result.returncode == 0, result.stderr
    answers = {row["counter"]: row for row in csv.DictReader(result.stdout.splitlines())}
    answer = answers[last_row["counter_receive"]]
    assert answer["status"] == "synchronized"
    assert abs(int(answer["time_ns"]) - int(last_row["server_transmit_ns"])) < 100_000_000


def check_survey_runs_beside_the_daemon(directory: Path) -> None:
    site = make_site()
    for address, transport in ((PTP_ADDRESS, "UDPv4"), ("[fd00::2]", "UDPv6")):
        host = make_host(directory, [], FAST_POLLS + PTP_TABLE.replace(PTP_ADDRESS, address))
        with contextlib.ExitStack() as stack:
            start_ptp_server(stack, site, directory, f"network_transport {transport}")
            stack.enter_context(host.start_daemon())
            start_count = wait_for_exchanges(host)["exchange_count"]
            result = run_program("curlewctl", "survey", host.config_path, "--duration=6s", "--json")
            assert result.returncode == 0, result.stderr
            assert json.loads(result.stdout)["servers"][0]["exchange_count"] >= 8
            (source,) = host.query_json("sources")["sources"]
            assert (source["verdict"], source["error"]) == ("accepted", None)
            assert source["exchange_count"] >= start_count + 4


def check_missing_capability_is_named(directory: Path) -> None:
    make_site()
    host = make_host(directory, [], FAST_POLLS + PTP_TABLE)
    host.program[1] = "--bounding-set=-all"
    with host.start_daemon():
        wait_for_source(host, "silent", "CAP_NET_BIND_SERVICE")


def wait_for_path_delays(client: Ptp4l) -> None:
    """Waits until the ptp4l has measured new delays, for which it needs every kind of message."""
    delays = set()

    def has_new_delays() -> bool:
        delays.add(client.query_fields("GET CURRENT_DATA_SET").get("meanPathDelay"))
        return len(delays) >= 4

    wait_until(has_new_delays, "new path delays in ptp4l")


def check_daemon_shares_the_ports_with_a_local_ptp4l(directory: Path) -> None:
    site = make_site()
    host = make_host(directory, [], FAST_POLLS + PTP_TABLE)
    client_options = ("slaveOnly 1", "delay_filter_length 1")
    with contextlib.ExitStack() as stack:
        start_ptp_server(stack, site, directory)
        daemon = stack.enter_context(host.start_daemon())
        wait_for_exchanges(host)
        with start_ptp4l(directory / "multicast", "lan", *client_options) as client:
            wait_for_path_delays(client)
            wait_for_exchanges(host)

        # This one gets unicast replies from the same server, and the daemon must not keep them.
        with start_ptp4l(directory / "hybrid", "lan", *client_options, "hybrid_e2e 1") as client:
            wait_for_source(host, "silent", "set source_address")
            wait_for_path_delays(client)
            with host.config_path.open("a") as file:
                file.write('source_address = "10.1.0.9"\n')
            daemon.send_signal(signal.SIGHUP)
            wait_for_exchanges(host)
            wait_for_path_delays(client)


def make_mock_environment(directory: Path) -> dict[str, str]:
    for name in ("ptp100", "ptp101"):
        (directory / name).touch(0o600)
    return os.environ | {
        "LD_PRELOAD": str(BUILD_DIRECTORY.resolve() / "test-bin/libnic_mock.so"),
        "CURLEW_NIC_MOCK": str(directory),
        "CURLEW_NIC_MOCK_DISCIPLINED": "1",
    }


def make_clock_table(device: str, socket_path: Path) -> str:
    return (
        f'[[server]]\nphc = "{device}"\nptp4l_socket = "{socket_path}"\nmax_error = "1us"\n'
        'max_reference_age = "2s"\n'
    )


def check_hardware_clock_counts_only_while_ptp4l_disciplines_it(directory: Path) -> None:
    site = make_site()
    host = make_host(
        directory, [], FAST_POLLS + make_clock_table("/dev/ptp100", directory / "client")
    )
    with contextlib.ExitStack() as stack, contextlib.ExitStack() as server_stack:
        server = start_ptp_server(server_stack, site, directory)
        daemon = stack.enter_context(host.start_daemon(env=make_mock_environment(directory)))
        wait_for_source(host, "silent", "cannot connect to ptp4l_socket")
        client = stack.enter_context(start_ptp4l(directory / "client", "lan", "slaveOnly 1"))
        source = wait_for_source(host, "silent", "its port state is UNCALIBRATED")
        identity = server.query_fields("GET DEFAULT_DATA_SET")["clockIdentity"]
        assert source["grandmaster"] == {"identity": identity, "clock_class": 6}
        assert (source["kind"], source["exchange_count"]) == ("phc", 0)

        proxy = LockedPortProxy("mock1", is_tai=True)
        stack.enter_context(proxy.serve_socket(directory / "proxy", client))
        config = host.config_path.read_text().replace("/client", "/proxy")
        host.config_path.write_text(config)
        daemon.send_signal(signal.SIGHUP)
        wait_for_source(host, "silent", "ptp4l disciplines /dev/ptp101")
        proxy.interface_name = "mock0"
        wait_for_exchanges(host)
        with start_checked_readers(host.runtime_directory, 1) as readers:
            readers.wait_for_answers()
            server.set_grandmaster(clock_class=7)
            wait_for_source(host, "silent", "the clock class is 7")
            server.set_grandmaster()
            wait_for_exchanges(host)
            print(f"bound with a mock clock: {host.query_json('now')['bound_ns']} ns")
            server_stack.close()
            wait_for_source(host, "silent")
            readers.check_totals()


def check_survey_prints_valid_tables(directory: Path) -> None:
    site = make_site()
    tables = PTP_TABLE + 'sync_interval = "62ms"\n'
    tables += make_clock_table("/dev/ptp101", directory / "proxy")
    host = make_host(directory, NEAR_ADDRESSES[:1], FAST_POLLS + tables)
    with contextlib.ExitStack() as stack:
        start_ntp_servers(stack, site, NEAR_ADDRESSES[:1])
        start_ptp_server(stack, site, directory)
        client = stack.enter_context(start_ptp4l(directory / "client", "lan", "slaveOnly 1"))
        client.wait_for_state("UNCALIBRATED")
        stack.enter_context(LockedPortProxy("mock1").serve_socket(directory / "proxy", client))
        environment = make_mock_environment(directory)
        arguments = ("curlewctl", "survey", host.config_path, "--duration=7s")
        result = run_program(*arguments, "--json", env=environment)
        assert result.returncode == 0, result.stderr
        for path in json.loads(result.stdout)["servers"][:2]:
            assert path["exchange_count"] >= 16, path
            assert (path["port_count"], path["healthy_state"]) == (1, None), path
        tables = run_program(*arguments, env=environment).stdout
    for line in ('protocol = "ptp"', 'phc = "/dev/ptp101"', 'max_reference_age = "2s"', "62.5ms"):
        assert line in tables, tables
    host.config_path.write_text(tables)
    result = run_program("curlewctl", "check-config", host.config_path)
    assert result.stdout.startswith("valid: 3 servers"), result.stderr


@pytest.mark.parametrize(
    "check", [value for name, value in sorted(globals().items()) if name.startswith("check_")]
)
def test_with_ptp4l(check: Callable[[Path], None]) -> None:
    # The path of a socket must be short.
    with tempfile.TemporaryDirectory(prefix="curlew-ptp-") as directory:
        run_in_network_namespace(check, Path(directory), "ip link add type veth", "--map-root-user")


def test_unit_has_no_capability_without_the_drop_in() -> None:
    unit = (SOURCE_DIRECTORY / "packaging/systemd/curlewd.service.in").read_text()
    assert "CAP_" not in unit


def test_enable_nic_changes_no_file_but_a_hardware_clock(tmp_path: Path) -> None:
    path = tmp_path / "private"
    path.touch(0o600)
    host = Host(tmp_path, [], make_clock_table(str(path), tmp_path / "socket"))
    group_name = grp.getgrgid(os.getgid()).gr_name
    result = run_program("curlewctl", "enable-nic", host.config_path, "--group", group_name)
    assert result.returncode != 0
    assert f"{path} is no PTP hardware clock" in result.stderr
    assert stat.S_IMODE(path.stat().st_mode) == 0o600


def test_clock_with_its_own_error_bound_needs_no_ptp4l(tmp_path: Path) -> None:
    bound_path = tmp_path / "phc_error_bound"
    bound_path.write_text("21000\n")
    table = f'[[server]]\nphc = "/dev/ptp101"\nerror_bound_file = "{bound_path}"\n'
    host = Host(tmp_path, [], FAST_POLLS + table)
    environment = make_mock_environment(tmp_path)
    group_name = grp.getgrgid(os.getgid()).gr_name
    run_program("curlewctl", "enable-nic", host.config_path, "--group", group_name, env=environment)
    assert stat.S_IMODE((tmp_path / "ptp101").stat().st_mode) == 0o640
    with host.start_daemon(env=environment):
        assert wait_for_exchanges(host)["root_distance_ns"] == 21_000
        host.read_checked_time()
        assert host.query_json("now")["bound_ns"] >= 21_000
        bound_path.write_text("0\n")
        wait_for_source(host, "silent", "reports no error bound")
        bound_path.unlink()
        wait_for_source(host, "silent", "No such file")
