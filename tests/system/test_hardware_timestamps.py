"""Runs curlewd and an unmodified chronyd on the NICs of tests/system/nic_mock."""

import grp
import json
import os
import re
import stat
import statistics
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from checked_readers import start_checked_readers
from chrony import start_chronyd
from curlew_daemon import Host, start_local_servers
from curlew_server import start_curlew_server
from namespaces import requires_mount_namespace, wrap_in_mounts
from programs import BUILD_DIRECTORY, build_command, run_program, wait_until

# The mock's latency between a software timestamp and the wire.
HOST_LATENCY_NS = 100_000
HWTSTAMP_FILTER_ALL, HWTSTAMP_FILTER_PTP_V2_EVENT = 1, 12
INTERFACE_SETTINGS = 'hardware_timestamps = ["mock0", "mock1"]\npoll_interval = "100ms"\n'
UNTRUSTED_SETTINGS = INTERFACE_SETTINGS + "single_link = true\n"
SETTINGS = UNTRUSTED_SETTINGS + "trust_nic_clock = true\n"


@pytest.fixture
def mock_directory(tmp_path: Path) -> Path:
    directory = tmp_path / "mock"
    directory.mkdir()
    for name in ("ptp100", "ptp101", "ptp102"):
        (directory / name).touch(0o600)
    return directory


@pytest.fixture
def mock_environment(mock_directory: Path) -> dict[str, str]:
    library_path = BUILD_DIRECTORY.resolve() / "test-bin/libnic_mock.so"
    return {**os.environ, "LD_PRELOAD": str(library_path), "CURLEW_NIC_MOCK": str(mock_directory)}


@pytest.fixture(scope="module")
def addresses() -> Iterator[list[str]]:
    with start_local_servers(4) as server_addresses:
        yield server_addresses


def run_nic_command(
    host: Host, environment: dict[str, str], subcommand: str
) -> subprocess.CompletedProcess[str]:
    options = ["--group", grp.getgrgid(os.getgid()).gr_name] if subcommand == "enable-nic" else []
    arguments = ["--runtime-dir", host.runtime_directory, subcommand, host.config_path, *options]
    return run_program("curlewctl", *arguments, env=environment)


def get_uses(host: Host) -> list[Any]:
    return [source["hardware_timestamps"] for source in host.query_json("sources")["sources"]]


def wait_for_counts(host: Host, min_count: int) -> None:
    def has_counts() -> bool:
        counts = [min(use["transmit_count"], use["receive_count"]) for use in get_uses(host)]
        return min(counts, default=0) >= min_count

    wait_until(has_counts, f"{min_count} hardware timestamps of each kind for each server")


def wait_for_narrow_bound(host: Host) -> None:
    def is_narrow() -> bool:
        answer = host.query_json("now")
        return bool(
            answer["time_ns"] and answer["latest_ns"] - answer["earliest_ns"] < HOST_LATENCY_NS
        )

    wait_until(is_narrow, "a bound below half of the host's latency")


def test_unmodified_chronyd_gets_hardware_timestamps_from_the_mock(
    mock_environment: dict[str, str], addresses: list[str]
) -> None:
    port = addresses[0].split(":")[1]
    server = f"server 127.0.0.1 port {port} minpoll -4 maxpoll -4 xleave"
    reports = []
    with start_chronyd(server, "hwtimestamp mock0 minpoll -3", env=mock_environment) as chronyd:

        def has_reports() -> bool:
            report = chronyd.query_fields("ntpdata")
            if report.get("TX timestamping") == report.get("RX timestamping") == "Hardware":
                reports.append(report)
            return len(reports) >= 15

        wait_until(has_reports, "hardware timestamps in chronyd")
    for name in ("Offset", "Peer delay"):
        values_ns = [abs(float(report[name].split()[0])) * 1e9 for report in reports]
        assert statistics.median(values_ns) < HOST_LATENCY_NS, (name, values_ns)


@pytest.mark.parametrize("server_host", ["127.0.0.1", "[::1]"])
def test_daemon_uses_hardware_timestamps_once_the_nic_is_enabled(
    tmp_path: Path, mock_environment: dict[str, str], server_host: str
) -> None:
    with start_curlew_server("--local", "--threads", 1, host=server_host) as server:
        host = Host(tmp_path, [f"{server_host}:{server.port}"], SETTINGS)
        with host.start_daemon(env=mock_environment):
            host.wait_for_rate()
            wait_until(lambda: "enable-nic" in host.run_control("status").stdout, "the advice")
            answer = host.query_json("now")
            assert answer["latest_ns"] - answer["earliest_ns"] > 2 * HOST_LATENCY_NS
            assert not get_uses(host)[0]["receive"]
            assert run_nic_command(host, mock_environment, "check-nic").returncode == 1

            assert run_nic_command(host, mock_environment, "enable-nic").returncode == 0
            wait_for_counts(host, 3)
            wait_for_narrow_bound(host)
            host.read_checked_time()
            result = run_nic_command(host, mock_environment, "check-nic")
            assert result.returncode == 0, result.stderr
            assert "mock1: a read of /dev/ptp101" in result.stdout
            row = f"hardware for {server_host}"
            wait_until(lambda: row in host.run_control("status").stdout, "the row of timestamps")
            metrics = host.run_control("metrics").stdout
            assert re.search(r'hardware_timestamps_total\{.*"receive".*\} [1-9]', metrics)


def test_transmit_timestamps_need_a_declared_single_link(
    tmp_path: Path, mock_environment: dict[str, str], addresses: list[str]
) -> None:
    host = Host(tmp_path, addresses[:1], INTERFACE_SETTINGS + "trust_nic_clock = true\n")
    run_nic_command(host, mock_environment, "enable-nic").check_returncode()
    with host.start_daemon(env=mock_environment):
        host.read_checked_time()
        wait_until(lambda: get_uses(host)[0]["receive_count"] >= 20, "receive timestamps")
        assert get_uses(host)[0]["transmit_count"] == 0
        result = run_nic_command(host, mock_environment, "check-nic")
    assert (result.returncode, "single_link" in result.stdout) == (0, True)


def test_default_keeps_undone_steps_out_of_the_answers(
    tmp_path: Path, mock_environment: dict[str, str], addresses: list[str]
) -> None:
    host = Host(tmp_path, addresses, UNTRUSTED_SETTINGS + "tolerated_liars = 0\n")
    run_nic_command(host, mock_environment, "enable-nic").check_returncode()
    with (
        host.start_daemon(env={**mock_environment, "CURLEW_NIC_MOCK_UNDONE_STEPS": "1"}),
        start_checked_readers(host.runtime_directory, 1) as readers,
    ):
        host.wait_for_rate()
        wait_until(lambda: get_uses(host)[0]["reply_count"] >= 30, "30 replies")
        readers.wait_for_answers()
        assert all(use["transmit_count"] == use["receive_count"] == 0 for use in get_uses(host))
        assert "trust_nic_clock" in host.run_control("status").stdout
        result = run_nic_command(host, mock_environment, "check-nic")
    assert (result.returncode, "virtual_clock" in result.stderr) == (1, True)
    assert "trust_nic_clock" in host.run_control("check-config", host.config_path).stderr


def test_virtual_clock_keeps_undone_steps_out_of_the_answers(
    tmp_path: Path, mock_environment: dict[str, str], addresses: list[str]
) -> None:
    settings = UNTRUSTED_SETTINGS.replace(', "mock1"', "") + 'virtual_clock = "/dev/ptp102"\n'
    host = Host(tmp_path, addresses, settings + "tolerated_liars = 0\n")
    run_nic_command(host, mock_environment, "enable-nic").check_returncode()
    with (
        host.start_daemon(env={**mock_environment, "CURLEW_NIC_MOCK_UNDONE_STEPS": "1"}),
        start_checked_readers(host.runtime_directory, 1) as readers,
    ):
        wait_for_counts(host, 30)
        wait_for_narrow_bound(host)
        readers.wait_for_answers()
        readers.check_totals()
        assert host.query_json("status")["contradiction_count"] == 0


@requires_mount_namespace
def test_virtual_clock_is_refused_on_a_bond_with_several_members(
    tmp_path: Path, mock_environment: dict[str, str], addresses: list[str]
) -> None:
    settings = 'hardware_timestamps = ["bond0"]\nvirtual_clock = "/dev/ptp102"\n'
    host = Host(tmp_path, addresses, settings)
    check_command = build_command("curlewctl", "check-nic", host.config_path)
    preload = f"LD_PRELOAD={mock_environment.pop('LD_PRELOAD')}"
    command = wrap_in_mounts(
        {tmp_path / "net": Path("/sys/class/net")}, ["env", preload, *check_command]
    )
    message = "virtual_clock needs one physical interface, got mock0, mock1"
    for member, is_refused in (("mock0", False), ("mock1", True)):
        (tmp_path / "net/bond0" / f"lower_{member}").mkdir(parents=True)
        result = run_program(*command, env=mock_environment)
        assert ("needs one physical interface" in result.stderr) == is_refused
    assert (result.returncode, message in result.stderr) == (1, True)


def test_clock_of_another_interface_gives_software_timestamps(
    tmp_path: Path, mock_environment: dict[str, str], addresses: list[str]
) -> None:
    settings = UNTRUSTED_SETTINGS.replace('"mock0", ', "") + 'virtual_clock = "/dev/ptp102"\n'
    host = Host(tmp_path, addresses[:1], settings)
    run_nic_command(host, mock_environment, "enable-nic").check_returncode()
    with host.start_daemon(env=mock_environment):
        host.read_checked_time()
        wait_until(lambda: "virtual clock 102" in host.run_control("status").stdout, "the error")
        assert get_uses(host)[0]["receive_count"] == 0


def test_answers_hold_true_time_under_faults_of_the_nics(
    tmp_path: Path, mock_environment: dict[str, str], addresses: list[str]
) -> None:
    """CURLEW_NIC_TEST_SECONDS lengthens the run."""
    # Without a tolerated liar, no vote hides a wrong exchange.
    host = Host(tmp_path, addresses, SETTINGS + "tolerated_liars = 0\n")
    run_nic_command(host, mock_environment, "enable-nic").check_returncode()
    with (
        host.start_daemon(env={**mock_environment, "CURLEW_NIC_MOCK_FAULTS": "1"}),
        start_checked_readers(host.runtime_directory, 1) as readers,
    ):
        wait_for_counts(host, 15)
        wait_for_narrow_bound(host)
        start_totals = readers.wait_for_answers()
        time.sleep(float(os.environ.get("CURLEW_NIC_TEST_SECONDS", "3")))
        wait_until(lambda: readers.check_totals()["reads"] > start_totals["reads"] + 1e6, "reads")
        totals = readers.check_totals()
        uses = get_uses(host)
        print(json.dumps([totals, uses]))
        assert totals["unanswered"] == start_totals["unanswered"]
        assert host.query_json("status")["contradiction_count"] == 0
        assert all(use["transmit_count"] < use["reply_count"] for use in uses)


def test_survey_excludes_the_latency_that_the_daemon_will_not_see(
    tmp_path: Path, mock_environment: dict[str, str], addresses: list[str]
) -> None:
    host = Host(tmp_path, addresses[:1], SETTINGS)
    command = ["curlewctl", "survey", host.config_path, "--duration=2s", "--json"]
    result = run_program(*command, env=mock_environment)
    assert (result.returncode, "enable-nic" in result.stderr) == (1, True)
    run_nic_command(host, mock_environment, "enable-nic").check_returncode()
    (server,) = json.loads(run_program(*command, env=mock_environment).stdout)["servers"]
    assert server["min_round_trip_ns"] < HOST_LATENCY_NS


def test_unusable_interface_is_reported_and_time_is_served(
    tmp_path: Path, addresses: list[str]
) -> None:
    host = Host(tmp_path, addresses, 'hardware_timestamps = ["lo", "absent0"]')
    with host.start_daemon():
        host.read_checked_time()
        wait_until(lambda: "absent0: cannot find" in host.run_control("status").stdout, "the error")
        result = run_nic_command(host, dict(os.environ), "check-nic")
    assert result.returncode == 1
    assert "lo: the interface has no hardware clock" in result.stderr


def test_set_up_keeps_what_others_have_configured(
    tmp_path: Path, mock_directory: Path, mock_environment: dict[str, str]
) -> None:
    host = Host(tmp_path, ["127.0.0.1:1"], SETTINGS)
    one_step_type = 2
    (mock_directory / "mock0").write_text(f"{one_step_type} {HWTSTAMP_FILTER_PTP_V2_EVENT}")
    (mock_directory / "ptp101").chmod(0o620)
    result = run_nic_command(host, mock_environment, "enable-nic")
    assert (mock_directory / "mock0").read_text() == f"{one_step_type} {HWTSTAMP_FILTER_ALL}"
    modes = [stat.S_IMODE((mock_directory / name).stat().st_mode) for name in ("ptp100", "ptp101")]
    assert modes == [0o640, 0o620]
    assert (result.returncode, "/dev/ptp101 belongs to group" in result.stderr) == (1, True)
