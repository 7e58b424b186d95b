"""curlewd across kills, pauses, restarts and server faults, as curlewctl reports it."""

import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from curlew_daemon import EXIT_CODES, Host
from programs import run_program, start_program, wait_until
from scripted_server import ScriptedServer, get_addresses, start_scripted_servers

YEAR_NS = 365 * 86400 * 10**9
Servers = list[ScriptedServer]


@pytest.fixture
def servers() -> Iterator[Servers]:
    with start_scripted_servers(6) as servers:
        yield servers


@pytest.fixture
def host(tmp_path: Path, servers: Servers) -> Host:
    settings = 'poll_interval = "250ms"\ntrace_file = "trace.csv"'
    return Host(tmp_path, get_addresses(servers), settings)


def configure_servers(servers: Servers, offset_ns: int = 0, is_silent: bool = False) -> None:
    for server in servers:
        server.offset_ns, server.is_silent = offset_ns, is_silent


def expect_state(host: Host, state: str) -> None:
    host.wait_for_status(state=state)
    for arguments in (["status"], ["sources"], ["wait-sync", "--timeout", "0s"]):
        result = host.run_control(*arguments)
        assert result.returncode == EXIT_CODES[state]
        assert "curlewd" in result.stderr


def test_each_state_has_its_own_exit_code(host: Host, servers: Servers) -> None:
    expect_state(host, "absent")
    configure_servers(servers[2:], is_silent=True)
    with host.start_daemon() as daemon:
        expect_state(host, "never_synchronized")
        assert host.run_control("now").returncode == EXIT_CODES["never_synchronized"]
        assert set(host.query_json("now").values()) == {"unsynchronized", None}

        configure_servers(servers)
        host.wait_for_sync()
        result = host.run_control("wait-sync", "--max-bound", "1ns", "--timeout", "100ms")
        assert result.returncode == EXIT_CODES["unsynchronized"]

        daemon.send_signal(signal.SIGSTOP)
        expect_state(host, "unresponsive")
        daemon.send_signal(signal.SIGCONT)
        host.wait_for_sync()
        host.read_checked_time()
    expect_state(host, "stopped")


def test_status_explains_the_bound(host: Host) -> None:
    with host.start_daemon():
        status = wait_until(
            lambda: (status := host.query_json("status"))["bound_composition"] and status, "a bound"
        )
    terms = [value for key, value in status["bound_composition"].items() if key.endswith("_ns")]
    assert sum(terms) == status["bound_ns"] and min(terms) >= 0
    assert abs(status["system_offset_ns"]) <= status["bound_ns"]
    assert status["tolerated_liar_count"] == 2


def test_restart_keeps_the_page_the_calibration_and_monotonic_time(host: Host) -> None:
    times_ns, inodes, saved_sequence = [], set(), 0
    for stop_signal in [signal.SIGTERM, signal.SIGKILL, signal.SIGINT, signal.SIGKILL] * 2:
        with host.start_daemon() as daemon:
            loaded = host.wait_for_status(process_id=daemon.pid)["loaded_calibration"]
            assert (loaded["sequence"] if loaded else 0) >= saved_sequence
            host.wait_for_quorum()
            times_ns.append(host.read_checked_time())
            inodes.add((host.runtime_directory / "clock").stat().st_ino)
            daemon.send_signal(stop_signal)
            if stop_signal != signal.SIGKILL:
                assert daemon.wait(60) == 0
        if saved := host.query_json("status")["saved_calibration"]:
            saved_sequence = saved["sequence"]
    assert times_ns == sorted(times_ns)
    assert len(inodes) == 1
    assert saved_sequence > 0


@pytest.mark.parametrize("other_directory_option", ["--state-dir", "--runtime-dir"])
def test_second_daemon_is_refused(host: Host, tmp_path: Path, other_directory_option: str) -> None:
    with host.start_daemon() as daemon:
        host.wait_for_sync()
        result = run_program(
            "curlewd", "--config", host.config_path, other_directory_option, tmp_path / "other"
        )
        assert result.returncode == 1 and "in use by another curlewd" in result.stderr
        host.wait_for_status(state="serving", process_id=daemon.pid)


def test_daemons_with_their_own_directories_coexist(
    host: Host, servers: Servers, tmp_path: Path
) -> None:
    other_directory = tmp_path / "other"
    options = [f"--server={address}" for address in get_addresses(servers)]
    options += [f"--state-dir={other_directory}", f"--runtime-dir={other_directory}"]
    with host.start_daemon(), start_program("curlewd", *options):
        host.wait_for_sync()
        assert (
            run_program("curlewctl", "wait-sync", "--runtime-dir", other_directory).returncode == 0
        )


def test_bad_packets_are_counted_and_dropped(host: Host, servers: Servers) -> None:
    servers[0].extra_packets = [b"", b"\x24" * 47, b"\xff" * 9000, b"\x24\x01" + b"\x01" * 46]
    with host.start_daemon():
        host.wait_for_quorum()
        wait_until(lambda: host.query_json("status")["dropped_packet_count"] >= 20, "20 drops")
        host.read_checked_time()
        first, *others = host.query_json("sources")["sources"]
    assert first["reply_counts"]["malformed"] >= 15
    assert first["reply_counts"]["unknown_origin"] >= 5
    assert first["exchange_count"] > 0
    assert all(source["dropped_packet_count"] == 0 for source in others)


def test_two_liars_are_named_and_ignored(host: Host, servers: Servers) -> None:
    configure_servers(servers[:2], offset_ns=200_000_000)
    with host.start_daemon():
        wait_until(lambda: host.get_verdicts()[:2] == ["falseticker"] * 2, "two falsetickers")
        host.read_checked_time()
        assert host.run_control("sources").stdout.count("falseticker") == 2


def test_jump_in_either_direction_needs_logged_consent(host: Host, servers: Servers) -> None:
    with host.start_daemon(stderr=subprocess.PIPE) as daemon:
        host.wait_for_sync()
        assert "no time jump awaits consent" in host.run_control("accept-jump").stderr
        for offset_ns, limit in [(YEAR_NS, "forward_jump"), (0, "behind_served_time")]:
            configure_servers(servers, offset_ns)
            host.wait_for_status(limit=limit)
            expect_state(host, "unsynchronized")
            assert host.run_control("accept-jump").returncode == 0
            host.read_checked_time(offset_ns)
        daemon.terminate()
        assert daemon.communicate(timeout=60)[1].count("consented to a time jump") == 2


def test_suspension_permits_a_forward_jump(servers: Servers, tmp_path: Path) -> None:
    host = Host(tmp_path, get_addresses(servers), 'poll_interval = "250ms"', tmp_path / "fault")
    with host.start_daemon() as daemon:
        host.wait_for_sync()
        daemon.send_signal(signal.SIGSTOP)
        configure_servers(servers, YEAR_NS)
        (tmp_path / "fault").write_text(f"0 {YEAR_NS}")
        daemon.send_signal(signal.SIGCONT)
        wait_until(
            lambda: (host.query_json("status")["system_offset_ns"] or 0) > YEAR_NS / 2, "the jump"
        )
        host.read_checked_time(YEAR_NS)


def test_each_run_leaves_a_replayable_trace(host: Host, tmp_path: Path) -> None:
    for _ in range(2):
        with host.start_daemon() as daemon:
            host.wait_for_status(process_id=daemon.pid)
            wait_until(lambda: host.query_json("status")["exchange_count"] >= 30, "30 exchanges")
            daemon.terminate()
            assert daemon.wait(60) == 0
    for name in ("trace.csv", "trace.csv.1"):
        assert ",synchronized," in host.run_control("replay", tmp_path / name).stdout


@pytest.mark.parametrize("method", ["truncate", "rename", "rename_and_create"])
def test_trace_is_replayable_after_a_rotation(host: Host, tmp_path: Path, method: str) -> None:
    path = tmp_path / "trace.csv"

    def is_replayable() -> bool:
        return ",synchronized," in host.run_control("replay", path).stdout

    with host.start_daemon():
        wait_until(is_replayable, "a replayable trace")
        if method == "truncate":
            path.write_bytes(b"")
        else:
            path.rename(tmp_path / "rotated.csv")
        if method == "rename_and_create":
            path.touch()
        wait_until(is_replayable, "a replayable trace after the rotation")
    assert not (tmp_path / "trace.csv.1").exists()
