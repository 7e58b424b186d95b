"""The daemon and its readers on a VMClock, for which a mapped file stands in."""

import contextlib
import mmap
import shutil
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import curlew
import pytest
from curlew_daemon import Host, start_local_servers
from namespaces import requires_mount_namespace, wrap_in_mounts
from programs import build_command, pause_processes, run_program, start_program, wait_until

MARKER_OFFSET = 16


def write_vmclock(path: Path) -> None:
    header = struct.pack("<IIHBBIQ", 0x4B4C4356, 4096, 1, 255, 0, 0, 1)
    path.write_bytes(header.ljust(4096, b"\0"))


def disrupt_counter(host: Host) -> None:
    with (
        (host.config_path.parent / "vmclock").open("r+b") as file,
        mmap.mmap(file.fileno(), 0) as mapping,
    ):
        (marker,) = struct.unpack_from("<Q", mapping, MARKER_OFFSET)
        struct.pack_into("<Q", mapping, MARKER_OFFSET, marker + 1)


@pytest.fixture(params=["auto", "monotonic_raw"])
def host(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Host]:
    write_vmclock(tmp_path / "vmclock")
    with start_local_servers(3) as addresses:
        yield Host(tmp_path, addresses, f'vmclock = "vmclock"\ncounter = "{request.param}"')


@contextlib.contextmanager
def start_calibrated_daemon(host: Host) -> Iterator[subprocess.Popen[str]]:
    with (
        (host.config_path.parent / "log").open("a") as log,
        host.start_daemon(stderr=log) as daemon,
    ):
        host.wait_for_status(process_id=daemon.pid)
        host.wait_for_rate()
        yield daemon


def count_disruptions(host: Host) -> int:
    return (host.config_path.parent / "log").read_text().count("VMClock reported a disruption")


def test_new_marker_ends_the_answers_of_a_paused_daemon_at_once(host: Host) -> None:
    with start_calibrated_daemon(host) as daemon:
        assert host.query_json("status")["freeze_detection"] == "vmclock"
        clock = curlew.Clock(host.runtime_directory)
        with pause_processes([daemon.pid]):
            last_stamp = wait_until(clock.now, "an answer")
            disrupt_counter(host)
            assert clock.now() is None
            assert host.query_json("now")["time_ns"] is None
        assert wait_until(clock.now, "a new answer").time_ns > last_stamp.time_ns
        wait_until(lambda: count_disruptions(host), "an alarm")
        host.read_checked_time()


@requires_mount_namespace
def test_default_device_that_appears_after_the_start_is_used(tmp_path: Path) -> None:
    device_directory = tmp_path / "dev"
    device_directory.mkdir()
    with start_local_servers(3) as addresses, (tmp_path / "log").open("w") as log:
        host = Host(tmp_path, addresses)
        command = build_command("curlewd", "--config", host.config_path)
        with start_program(*wrap_in_mounts({device_directory: Path("/dev")}, command), stderr=log):
            host.wait_for_rate()
            assert host.query_json("status")["freeze_detection"] != "vmclock"
            write_vmclock(tmp_path / "vmclock")
            (device_directory / "vmclock0").hardlink_to(tmp_path / "vmclock")
            host.wait_for_status(freeze_detection="vmclock")
            disrupt_counter(host)
            wait_until(lambda: count_disruptions(host), "an alarm")


def test_disruption_without_a_daemon_ends_the_holdover_and_the_saved_bound(tmp_path: Path) -> None:
    write_vmclock(tmp_path / "vmclock")
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses, 'vmclock = "vmclock"')
        with start_calibrated_daemon(host) as daemon:
            wait_until((host.state_directory / "calibration").exists, "a save")
            daemon.kill()
    clock = curlew.Clock(host.runtime_directory)
    assert clock.now()
    disrupt_counter(host)
    assert clock.now() is None
    # The servers are gone, so only a saved bound could give an answer.
    for _ in range(2):
        with host.start_daemon() as daemon:
            host.wait_for_status(process_id=daemon.pid)
            time.sleep(0.1)
            assert clock.now() is None
            daemon.kill()


@pytest.mark.parametrize("event", ["none", "disruption", "removal"])
@pytest.mark.parametrize("new_setting", ["", 'vmclock = "other"'], ids=["without", "other"])
def test_restart_without_the_device_notices_a_disruption_of_the_downtime(
    tmp_path: Path, event: str, new_setting: str
) -> None:
    for name in ("vmclock", "other"):
        write_vmclock(tmp_path / name)
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses, 'vmclock = "vmclock"')
        with start_calibrated_daemon(host):
            wait_until((host.state_directory / "calibration").exists, "a save")
    if event == "disruption":
        disrupt_counter(host)
    elif event == "removal":
        (tmp_path / "vmclock").unlink()
    # The servers are gone, so only the page or a saved bound could give an answer.
    host = Host(tmp_path, addresses, new_setting)
    with host.start_daemon() as daemon:
        host.wait_for_status(process_id=daemon.pid)
        timestamp_ns = curlew.Clock(host.runtime_directory).get_commit_timestamp()
        assert (timestamp_ns is not None) == (event == "none")


def test_restart_and_restored_page_keep_the_marker(host: Host) -> None:
    clock = curlew.Clock(host.runtime_directory)
    with start_calibrated_daemon(host):
        pass
    with start_calibrated_daemon(host) as daemon:
        shutil.rmtree(host.runtime_directory)
        host.wait_for_status(process_id=daemon.pid, state="serving")
        assert count_disruptions(host) == 0
        with pause_processes([daemon.pid]):
            wait_until(clock.now, "an answer")
            disrupt_counter(host)
            assert clock.now() is None


def test_attached_reader_follows_a_daemon_that_starts_to_use_the_device(host: Host) -> None:
    config = host.config_path.read_text()
    host.config_path.write_text(config.replace('vmclock = "vmclock"', ""))
    with start_calibrated_daemon(host):
        clock = curlew.Clock(host.runtime_directory)
        assert clock.now()
    host.config_path.write_text(config)
    with start_calibrated_daemon(host) as daemon, pause_processes([daemon.pid]):
        wait_until(clock.now, "an answer")
        disrupt_counter(host)
        assert clock.now() is None


def test_reader_without_access_to_the_device_relies_on_the_daemon(host: Host) -> None:
    path = host.config_path.parent / "vmclock"
    with start_calibrated_daemon(host):
        path.rename(path.with_suffix(".hidden"))
        clock = curlew.Clock(host.runtime_directory)
        assert clock.now()
        path.with_suffix(".hidden").rename(path)
        disrupt_counter(host)
        wait_until(lambda: count_disruptions(host), "an alarm")
        wait_until(clock.now, "a new answer")


@pytest.mark.skipif(Path("/dev/vmclock0").exists(), reason="this machine has a VMClock")
def test_status_says_whether_a_freeze_is_detectable(tmp_path: Path) -> None:
    flags = Path("/proc/cpuinfo").read_text().split()
    is_bare_metal = "rdtscp" in flags and "hypervisor" not in flags
    with start_local_servers(1) as addresses:
        host = Host(tmp_path, addresses)
        with host.start_daemon():
            host.wait_for_status(freeze_detection="bare_metal" if is_bare_metal else "none")
            assert ("not detectable" in host.run_control("status").stdout) != is_bare_metal


@pytest.mark.parametrize(
    ("contents", "cause"),
    [(None, "No such file"), (b"", "not a VMClock"), (bytes(4096), "not a VMClock")],
    ids=["missing", "empty", "zeros"],
)
def test_unusable_device_is_an_error(tmp_path: Path, contents: bytes | None, cause: str) -> None:
    if contents is not None:
        (tmp_path / "vmclock").write_bytes(contents)
    with start_local_servers(1) as addresses:
        host = Host(tmp_path, addresses, 'vmclock = "vmclock"')
        result = run_program("curlewd", "--config", host.config_path)
    assert result.returncode != 0
    assert f"vmclock: cannot map {tmp_path / 'vmclock'}" in result.stderr
    assert cause in result.stderr
