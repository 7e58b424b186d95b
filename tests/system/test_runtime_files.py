"""The runtime directory or its files are deleted, while curlewd runs or between its runs."""

import csv
import os
import re
import resource
import shutil
import signal
import struct
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import curlew
import pytest
from checked_readers import start_checked_readers
from curlew_daemon import Host, start_local_servers
from namespaces import requires_mount_namespace
from open_bug import expect_open_bug
from programs import (
    PROGRAM_DIRECTORY,
    SOURCE_DIRECTORY,
    build_command,
    run_program,
    start_program,
    wait_until,
)
from scripted_server import get_addresses, start_scripted_servers


@pytest.fixture
def host(tmp_path: Path) -> Iterator[Host]:
    with start_local_servers(3) as addresses:
        yield Host(tmp_path, addresses)


def test_running_daemon_restores_deleted_files(host: Host, tmp_path: Path) -> None:
    directory = host.runtime_directory
    with host.start_daemon() as daemon, start_checked_readers(directory, 2, 1) as readers:
        readers.wait_for_answers()
        first_reading = curlew.Clock(directory).read()
        for delete_files in (
            (directory / "clock").unlink,
            lambda: shutil.rmtree(directory, ignore_errors=True),
            lambda: directory.rename(tmp_path / "moved"),
        ):
            delete_files()
            host.wait_for_status(state="serving", process_id=daemon.pid)
            readers.wait_for_answers()
        assert (
            curlew.Clock(directory).convert_counters([first_reading.counter])[0]
            == first_reading.stamp
        )
        result = run_program("curlewd", "--config", host.config_path, "--state-dir", tmp_path / "b")
        assert f"{directory} is in use" in result.stderr


@pytest.mark.parametrize("stop_signal", [signal.SIGKILL, signal.SIGTERM])
def test_old_and_new_readers_agree_after_a_deletion_between_runs(
    host: Host, stop_signal: signal.Signals
) -> None:
    clock = curlew.Clock(host.runtime_directory)
    with start_checked_readers(host.runtime_directory, 2, reopening_count=1) as readers:
        with host.start_daemon() as daemon:
            host.wait_for_rate()
            daemon.send_signal(stop_signal)
            daemon.wait(60)
        assert clock.now() is not None, "a page without a daemon gives holdover"
        shutil.rmtree(host.runtime_directory)
        time.sleep(0.01)
        assert clock.now() is None, "a new page may answer 10 ms after the deletion"
        with host.start_daemon() as daemon:
            host.wait_for_quorum()
            readers.wait_for_answers()
            wait_until(clock.now, "an answer from the new page")
            reading = clock.read()
            daemon.terminate()
            daemon.wait(60)

    arguments = ["restamp", "--state-dir", host.state_directory, "-"]
    result = run_program("curlewctl", *arguments, input=f"counter\n{reading.counter}\n")
    (row,) = csv.DictReader(result.stdout.splitlines())
    assert reading.stamp is not None
    assert row["status"] == "unknown" or int(row["time_ns"]) == reading.stamp.time_ns


def test_exiting_daemon_ends_the_answers_of_a_deleted_page(host: Host) -> None:
    with host.start_daemon() as daemon:
        host.wait_for_quorum()
        with (host.runtime_directory / "clock").open("rb") as file:
            (host.runtime_directory / "clock").unlink()
            daemon.terminate()
            daemon.wait(60)
            page = file.read()
    (head,) = struct.unpack_from("<Q", page, 32)
    (span_ticks,) = struct.unpack_from("<Q", page, 64 + head // 2 % 64 * 128 + 8)
    assert span_ticks == 0


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_page_outlasts_a_lost_calibration_only_under_the_same_settings(
    tmp_path: Path, disk: str
) -> None:
    backup = tmp_path / "backup"
    backup.mkdir(mode=0o700)

    def restore_disk() -> None:
        shutil.rmtree(host.state_directory)
        shutil.copytree(backup, host.state_directory)

    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses)
        safe_config = host.config_path.read_text()
        for config in (safe_config, f"tolerated_liars = 0\n{safe_config}"):
            host.config_path.write_text(config)
            with host.start_daemon() as daemon:
                host.wait_for_status(process_id=daemon.pid)
                host.wait_for_quorum()
                host.wait_for_rate()
                daemon.terminate()
                daemon.wait(60)
            if disk == "old" and config == safe_config:
                shutil.copytree(host.state_directory, backup, dirs_exist_ok=True)

    clock = curlew.Clock(host.runtime_directory)
    restore_disk()
    with host.start_daemon():
        time.sleep(2)
        assert clock.now()
    restore_disk()
    host.config_path.write_text(safe_config)
    copy_directory = tmp_path / "inherited"
    copy_directory.mkdir()
    shutil.copy(host.runtime_directory / "clock", copy_directory)
    inherited_clock = curlew.Clock(copy_directory)
    with host.start_daemon() as daemon:
        host.wait_for_status(process_id=daemon.pid)
        wait_until(lambda: host.query_json("status")["uptime_ns"] > 2.5e9, "the withdrawal")
        before_ns = time.time_ns()
        stamp, inherited = clock.now(), inherited_clock.now()
        after_ns = time.time_ns()
    assert inherited
    if disk == "empty":
        assert stamp is None
    elif stamp is not None:
        # The old calibration has exchanges under the safe settings, which prove a wider interval.
        assert stamp.latest_ns - stamp.earliest_ns > inherited.latest_ns - inherited.earliest_ns
        assert stamp.earliest_ns <= after_ns and before_ns <= stamp.latest_ns


def test_restoration_is_repeated_after_descriptor_exhaustion(host: Host) -> None:
    with host.start_daemon() as daemon:
        host.wait_for_quorum()
        limits = resource.prlimit(daemon.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(daemon.pid, resource.RLIMIT_NOFILE, (8, limits[1]))
        (host.runtime_directory / "clock").unlink()
        wait_until(lambda: "clock.new" in host.run_control("status").stdout, "an error")
        resource.prlimit(daemon.pid, resource.RLIMIT_NOFILE, limits)
        host.wait_for_status(state="serving", process_id=daemon.pid)


def test_transient_stat_failures_do_not_end_the_daemon(host: Host, tmp_path: Path) -> None:
    trace = tmp_path / "calls"
    trace.touch()
    with start_program(
        *("/usr/bin/strace", "-o", trace, "-P", host.runtime_directory / "lock"),
        *("-e", "trace=%%stat", "-e", "inject=%%stat:error=ENOMEM:when=3"),
        *build_command("curlewd", "--config", host.config_path),
    ):
        wait_until(lambda: "INJECTED" in trace.read_text(), "a failed call")
        wait_until(lambda: host.query_json("status")["uptime_ns"] > 3e9, "3 s of uptime", 20)
        host.wait_for_status(state="serving", output_errors=[])


def test_daemon_fails_if_it_cannot_recreate_the_directory(host: Host) -> None:
    with host.start_daemon(stderr=subprocess.PIPE) as daemon:
        host.wait_for_quorum()
        clock = curlew.Clock(host.runtime_directory)
        daemon.send_signal(signal.SIGSTOP)
        os.waitpid(daemon.pid, os.WUNTRACED)
        shutil.rmtree(host.runtime_directory)
        host.runtime_directory.touch()
        daemon.send_signal(signal.SIGCONT)
        assert "cannot restore the deleted runtime files" in daemon.communicate(timeout=60)[1]
        assert daemon.returncode == 1
        assert clock.now() is None


def test_copy_of_a_running_daemons_page_gives_no_answers(host: Host, tmp_path: Path) -> None:
    with host.start_daemon():
        host.wait_for_rate()
        shutil.copytree(host.runtime_directory, tmp_path / "copy")
        assert curlew.Clock(tmp_path / "copy").now() is None


@requires_mount_namespace
def test_reader_that_changes_its_root_keeps_holdover(host: Host) -> None:
    with host.start_daemon():
        host.wait_for_rate()
    script = (
        "import curlew, os, sys, time; clock = curlew.Clock(sys.argv[1]); "
        "os.chroot(sys.argv[1]); time.sleep(0.01); print(clock.read().status.name)"
    )
    environment = os.environ | {"PYTHONPATH": str(SOURCE_DIRECTORY / "python")}
    result = run_program(sys.executable, "-c", script, host.runtime_directory, env=environment)
    assert result.returncode == 0, result.stderr
    status = result.stdout.strip()
    expect_open_bug(
        status,
        is_correct=status in ("SYNCHRONIZED", "HOLDOVER"),
        has_symptom=status == "UNSYNCHRONIZED",
        journal_file="journal/bug-no-holdover-after-chroot.md",
    )


def test_contradiction_count_survives_a_kill(tmp_path: Path) -> None:
    with start_scripted_servers(3) as servers:
        host = Host(tmp_path, get_addresses(servers))
        with host.start_daemon():
            host.wait_for_sync()
            for server in servers:
                server.offset_ns = 10**9
            host.wait_for_status(contradiction_count=1, state="serving")
        with host.start_daemon() as daemon:
            assert host.wait_for_status(process_id=daemon.pid)["contradiction_count"] == 1


def test_reload_commands_of_the_unit_report_a_bad_file_in_the_status(host: Host) -> None:
    unit = (SOURCE_DIRECTORY / "packaging/systemd/curlewd.service.in").read_text()
    commands = re.findall("^ExecReload=(.*)", unit, re.M)
    script = "\n".join(commands).replace("/etc/curlew/curlewd.toml", str(host.config_path))
    with host.start_daemon() as daemon:
        host.wait_for_sync()
        host.config_path.write_text("unknown_key = 1")
        environment = {"MAINPID": str(daemon.pid), "PATH": f"{PROGRAM_DIRECTORY}:/bin"}
        assert run_program("/bin/sh", "-ec", script, env=environment).returncode == 2
        wait_until(lambda: host.query_json("status")["reload_error"], "the reload error")


def test_reader_survives_a_truncated_page(host: Host) -> None:
    with host.start_daemon():
        host.wait_for_sync()
    script = (
        f"import os, sys; sys.path.insert(0, {str(SOURCE_DIRECTORY / 'python')!r}); import curlew; "
        "import signal; signal.signal(signal.SIGBUS, signal.SIG_DFL); "
        "clock = curlew.Clock('.'); os.truncate('clock', 0); assert clock.now() is None"
    )
    exit_code = run_program(sys.executable, "-Bc", script, cwd=host.runtime_directory).returncode
    expect_open_bug(
        exit_code,
        is_correct=exit_code == 0,
        has_symptom=exit_code == -signal.SIGBUS,
        journal_file="journal/bug-truncated-page-kills-readers.md",
    )
