"""curlewd starts on faulty disks, and keeps other daemons away from replaced directories."""

import contextlib
import ctypes
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import curlew
import pytest
from curlew_daemon import Host, clear_fault, start_local_servers, start_with_injection
from namespaces import requires_mount_namespace, wrap_in_mounts
from programs import build_command, pause_processes, run_program, start_program, wait_until
from scripted_server import get_addresses, start_scripted_servers

PTRACE_DETACH = 17
PTRACE_SEIZE = 0x4206
PTRACE_O_TRACEEXIT = 0x40


@pytest.fixture
def host(tmp_path: Path) -> Iterator[Host]:
    with start_local_servers(3) as addresses:
        yield Host(tmp_path, addresses)


def run_second_daemon(host: Host, *arguments: object) -> str:
    """Returns the message of a daemon that must refuse to start."""
    result = run_program("curlewd", "--config", host.config_path, *arguments, timeout=20)
    assert result.returncode == 1
    return result.stderr


def save_calibration(host: Host) -> object:
    with host.start_daemon() as daemon:
        host.wait_for_quorum()
        daemon.terminate()
        assert daemon.wait(60) == 0
    return host.query_json("status")["saved_calibration"]


def replace_state_directory(host: Host, daemon: subprocess.Popen[str], source: Path) -> None:
    """Replaces the directory between two saves, as atomically for the daemon as a mount does."""
    wait_until(lambda: host.query_json("status")["saved_calibration"], "a completed save")
    with pause_processes([daemon.pid]):
        host.state_directory.rename(host.state_directory.with_name("replaced"))
        source.rename(host.state_directory)


@pytest.mark.parametrize("error", ["ENOSPC", "EROFS", "EIO"])
def test_first_start_serves_time_until_the_state_directory_can_be_created(
    host: Host, error: str
) -> None:
    with start_with_injection(host, host.state_directory, f"mkdir,mkdirat:error={error}:when=1..2"):
        host.wait_for_quorum()
        wait_until(lambda: host.query_json("status")["saved_calibration"], "a save")


def test_calibration_on_a_disk_that_returns_is_loaded_and_not_replaced(host: Host) -> None:
    saved = save_calibration(host)
    with start_with_injection(host, host.state_directory, "flock:error=EIO:when=1..2") as daemon:
        host.wait_for_status(process_id=daemon.pid, loaded_calibration=saved, state="serving")


@requires_mount_namespace
def test_state_disk_in_fstab_is_awaited_before_the_first_answer(host: Host, tmp_path: Path) -> None:
    saved = save_calibration(host)
    shutil.rmtree(host.runtime_directory)
    disk_directory = host.state_directory.rename(tmp_path / "disk")
    host.state_directory.mkdir(mode=0o700)
    (tmp_path / "fstab").write_text(f"{disk_directory} {host.state_directory} none bind,nofail\n")
    if not Path("/etc/fstab").exists():
        pytest.skip("there is no /etc/fstab to mount on")
    command = build_command("curlewd", "--config", host.config_path)
    mounts = {tmp_path / "fstab": Path("/etc/fstab")}
    with start_program(*wrap_in_mounts(mounts, command)) as daemon:
        host.wait_for_status(process_id=daemon.pid)
        wait_until(lambda: "is not mounted" in host.get_alarms().get("save_failed", ""), "a save")
        assert host.query_json("status")["state"] == "never_synchronized"
        assert not (host.state_directory / "calibration").exists()
        mount = ("mount", "--bind", disk_directory, host.state_directory)
        run_program("/usr/bin/nsenter", "--mount", "-t", daemon.pid, *mount).check_returncode()
        host.wait_for_status(loaded_calibration=saved, state="serving")


def test_calibration_in_a_late_state_directory_is_loaded_and_not_replaced(host: Host) -> None:
    saved = save_calibration(host)
    disk_directory = host.state_directory.rename(host.state_directory.with_name("disk"))
    with host.start_daemon() as daemon:
        wait_until((host.state_directory / "calibration").exists, "a save")
        replace_state_directory(host, daemon, disk_directory)
        host.wait_for_status(process_id=daemon.pid, loaded_calibration=saved, state="serving")


def test_late_state_directory_is_loaded_although_its_mount_point_has_a_calibration(
    host: Host,
) -> None:
    save_calibration(host)
    mount_point = shutil.copytree(host.state_directory, host.state_directory.with_name("mount"))
    saved = save_calibration(host)
    disk_directory = host.state_directory.rename(host.state_directory.with_name("disk"))
    mount_point.rename(host.state_directory)
    with host.start_daemon() as daemon:
        host.wait_for_status(process_id=daemon.pid)
        replace_state_directory(host, daemon, disk_directory)
        host.wait_for_status(process_id=daemon.pid, loaded_calibration=saved, state="serving")


def test_daemon_does_not_resume_from_a_backup_of_its_own_save(host: Host) -> None:
    backup_directory = host.state_directory.with_name("backup")
    with host.start_daemon() as daemon:
        wait_until((host.state_directory / "calibration").exists, "a save")
        with pause_processes([daemon.pid]):
            shutil.copytree(host.state_directory, backup_directory)
        (backup_directory / "calibration.old").unlink(missing_ok=True)
        replace_state_directory(host, daemon, backup_directory)
        wait_until((host.state_directory / "calibration.old").exists, "a save in the backup")
        daemon.terminate()
        assert daemon.wait(60) == 0
    assert host.query_json("status")["loaded_calibration"] is None


def test_stalled_state_directory_delays_the_start_only_until_the_timeout(host: Host) -> None:
    host.config_path.write_text("durable_ceiling = false\n" + host.config_path.read_text())
    host.state_directory.mkdir(mode=0o700)
    with start_with_injection(host, host.state_directory, "%%stat:delay_enter=120s"):
        host.wait_for_quorum()
        assert "exceeded the timeout" in host.get_alarms()["calibration_rejected"]


def test_unread_calibration_withholds_the_answers_of_a_new_page(tmp_path: Path) -> None:
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses, fault_path=tmp_path / "fault")
        saved = save_calibration(host)
        shutil.rmtree(host.runtime_directory)
        (tmp_path / "fault").write_text("r")
        with host.start_daemon():
            host.wait_for_status(limit="behind_served_time", state="never_synchronized")
            assert "calibration has been read" in host.get_alarms()["behind_served_time"]
            clear_fault(tmp_path / "fault")
            host.wait_for_status(loaded_calibration=saved, state="serving")


def test_read_error_withholds_answers_until_the_calibration_is_read(host: Host) -> None:
    saved = save_calibration(host)
    shutil.rmtree(host.runtime_directory)
    (host.state_directory / "calibration.old").unlink(missing_ok=True)
    with start_with_injection(
        host, host.state_directory / "calibration", "read:error=EIO:when=1..4"
    ):
        host.wait_for_status(limit="behind_served_time", state="never_synchronized")
        host.wait_for_status(loaded_calibration=saved, state="serving")


@pytest.mark.parametrize("unreadable_name", ["calibration", "ceiling"])
def test_read_error_in_one_file_does_not_resume_from_the_other(
    host: Host, unreadable_name: str
) -> None:
    save_calibration(host)
    old_record = (host.state_directory / "calibration").read_bytes()
    saved = save_calibration(host)
    new_record = (host.state_directory / "calibration").read_bytes()
    slot, calibration = (
        (new_record, old_record) if unreadable_name == "ceiling" else (old_record, new_record)
    )
    (host.state_directory / "ceiling").write_bytes(len(slot).to_bytes(4, "little") + slot)
    (host.state_directory / "calibration").write_bytes(calibration)
    (host.state_directory / "calibration.old").unlink()
    shutil.rmtree(host.runtime_directory)
    path = host.state_directory / unreadable_name
    with start_with_injection(host, path, "read:error=EIO:when=1..2"):
        loaded = wait_until(lambda: host.query_json("status").get("loaded_calibration"), "a load")
        assert isinstance(saved, dict) and loaded["sequence"] == saved["sequence"]


def test_stalled_nts_sessions_do_not_hide_the_calibration(host: Host) -> None:
    saved = save_calibration(host)
    path = host.state_directory / "nts-sessions"
    with contextlib.ExitStack() as stack:
        port = stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
        with host.config_path.open("a") as file:
            file.write(f"nts = true\nnts_port = {port}\n")
        daemon = stack.enter_context(start_with_injection(host, path, "openat:delay_enter=120s"))
        host.wait_for_status(process_id=daemon.pid, loaded_calibration=saved)


@requires_mount_namespace
def test_reader_behind_an_overlay_mount_accepts_the_live_page(host: Host, tmp_path: Path) -> None:
    for name in ("empty", "overlay"):
        (tmp_path / name).mkdir()
    script = """
        mount -t overlay -o lowerdir=run:empty none overlay || exit 77
        "$1" --runtime-dir overlay now
    """
    with host.start_daemon():
        host.wait_for_rate()
        command = ["--mount", "sh", "-c", script, "sh", *build_command("curlewctl")]
        result = run_program("/usr/bin/unshare", *command, cwd=tmp_path)
    if result.returncode == 77:
        pytest.skip("this machine cannot mount overlayfs")
    assert result.returncode == 0, result.stdout


@requires_mount_namespace
def test_restart_on_a_full_runtime_file_system(host: Host) -> None:
    script = """
        mount -t tmpfs -o size=1m,mode=755 none "$1"
        "$2" --config "$3" & "$4" --runtime-dir "$1" wait-sync; kill $!; wait $!
        cat /dev/zero >"$1/filler" || true
        "$2" --config "$3" & trap "kill $!" EXIT
        timeout 30 sh -c "until $4 --runtime-dir $1 status --json | grep -qw $!; do sleep 0.1; done"
    """
    host.runtime_directory.mkdir()
    result = run_program(
        *("/usr/bin/unshare", "--mount", "sh", "-ec", script, "sh", host.runtime_directory),
        *(*build_command("curlewd"), host.config_path, *build_command("curlewctl")),
    )
    assert result.returncode == 0, result.stderr


def test_thread_that_outlives_a_kill_does_not_block_the_next_daemon(host: Host) -> None:
    ptrace = ctypes.CDLL(None).ptrace
    with host.start_daemon() as daemon:
        host.wait_for_quorum()
        # A thread that stops at its exit keeps its descriptors, as one that waits for a disk does.
        if ptrace(PTRACE_SEIZE, daemon.pid, None, ctypes.c_void_p(PTRACE_O_TRACEEXIT)) != 0:
            pytest.skip("this user may not attach to a process")
        os.kill(daemon.pid, signal.SIGKILL)
        assert os.WIFSTOPPED(os.waitpid(daemon.pid, 0)[1])
        try:
            with host.start_daemon() as successor:
                host.wait_for_status(process_id=successor.pid, state="serving")
        finally:
            ptrace(PTRACE_DETACH, daemon.pid, None, None)


def test_paused_daemon_keeps_the_paths_of_its_deleted_directories(
    host: Host, tmp_path: Path
) -> None:
    with host.start_daemon() as daemon:
        host.wait_for_quorum()
        with pause_processes([daemon.pid]):
            os.waitpid(daemon.pid, os.WUNTRACED)
            shutil.rmtree(host.runtime_directory)
            shutil.rmtree(host.state_directory)
            assert f"{host.runtime_directory} is in use" in run_second_daemon(host)
            message = run_second_daemon(host, "--runtime-dir", tmp_path / "other")
            assert f"{host.state_directory} is in use" in message
        host.wait_for_status(process_id=daemon.pid, state="serving")
        shutil.rmtree(host.state_directory, ignore_errors=True)
        wait_until((host.state_directory / "calibration").exists, "a new calibration")


@requires_mount_namespace
def test_sandboxed_daemon_keeps_the_paths_of_its_deleted_directories(
    host: Host, tmp_path: Path
) -> None:
    # ProtectSystem=strict mounts each writable directory onto itself.
    script = """
        mkdir -m 750 "$1" "$2"; mount --bind "$1" "$1"; mount --bind "$2" "$2"
        shift 2; exec "$@"
    """
    with start_program(
        *("/usr/bin/unshare", "--mount", "sh", "-ec", script, "sh"),
        *(host.runtime_directory, host.state_directory),
        *build_command("curlewd", "--config", host.config_path),
    ) as daemon:
        host.wait_for_quorum()
        with pause_processes([daemon.pid]):
            os.waitpid(daemon.pid, os.WUNTRACED)
            shutil.rmtree(host.runtime_directory)
            shutil.rmtree(host.state_directory)
            assert f"{host.runtime_directory} is in use" in run_second_daemon(host)
            message = run_second_daemon(host, "--runtime-dir", tmp_path / "other")
            assert f"{host.state_directory} is in use" in message


@requires_mount_namespace
def test_daemons_with_different_directories_mounted_on_one_path_both_run(
    host: Host, tmp_path: Path
) -> None:
    script = 'mount --bind "$1/run" run; mount --bind "$1/state" state; shift; exec "$@"'
    (tmp_path / "other").mkdir()
    other = Host(tmp_path / "other", [])
    other.runtime_directory.mkdir(mode=0o755)
    other.state_directory.mkdir(mode=0o750)
    with host.start_daemon():
        host.wait_for_quorum()
        with start_program(
            *("/usr/bin/unshare", "--mount", "sh", "-ec", script, "sh", tmp_path / "other"),
            *build_command("curlewd", "--config", host.config_path),
            cwd=tmp_path,
        ):
            other.wait_for_quorum()


def stop_in_holdover(host: Host) -> None:
    with host.start_daemon() as daemon:
        host.wait_for_sync()
        wait_until(lambda: (host.query_json("now")["rate_bound_ppb"] or 1e9) < 3e4, "a rate")
        daemon.terminate()
        daemon.wait(60)


def test_page_in_a_renamed_directory_must_stop_before_a_new_one_starts(
    host: Host, tmp_path: Path
) -> None:
    stop_in_holdover(host)
    shutil.copytree(host.runtime_directory, tmp_path / "copy")
    host.runtime_directory.rename(tmp_path / "renamed")
    assert f"renamed to {tmp_path / 'renamed'}" in run_second_daemon(host)
    shutil.copytree(tmp_path / "copy", host.runtime_directory, dirs_exist_ok=True)
    # The sandbox of the systemd unit refuses this call.
    with start_with_injection(host, tmp_path, "openat2:error=ENOSYS") as daemon:
        assert daemon.wait(20) == 1
    (tmp_path / "renamed" / "clock").unlink()
    with host.start_daemon():
        host.wait_for_quorum()


@pytest.mark.parametrize(
    ("source", "target"), [("host/run", "parent/run"), ("host", "renamed"), ("host", "parent/host")]
)
def test_page_moved_within_a_tmpfs_must_stop_before_a_new_one_starts(
    source: str, target: str
) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name, start_local_servers(3) as addresses:
        root = Path(name)
        (root / "host").mkdir()
        (root / "parent").mkdir()
        stop_in_holdover(Host(root / "host", addresses))
        (root / source).rename(root / target)
        (root / "host").mkdir(exist_ok=True)
        assert f"renamed to {root / target}" in run_second_daemon(Host(root / "host", addresses))


@requires_mount_namespace
def test_restart_accepts_a_runtime_directory_mounted_from_the_same_tmpfs() -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name, start_local_servers(3) as addresses:
        host = Host(Path(name), addresses)
        stop_in_holdover(host)
        source = Path(name) / "volumes" / "clock"
        source.parent.mkdir()
        host.runtime_directory.rename(source)
        mount_point, host.runtime_directory = host.runtime_directory, source
        mount_point.mkdir()
        script = 'mount --bind "$1" "$2" && shift 2 && exec "$@"'
        prefix = ["/usr/bin/unshare", "--mount", "sh", "-c", script, "sh", source, mount_point]
        command = build_command("curlewd", "--config", host.config_path)
        with start_program(*prefix, *command) as daemon:
            host.wait_for_status(process_id=daemon.pid)


def test_page_moved_to_another_parent_stops_before_a_new_one_starts(
    host: Host, tmp_path: Path
) -> None:
    if subprocess.check_output(["stat", "-f", "-c", "%T", tmp_path], text=True) == "tmpfs\n":
        pytest.skip("the daemon finds a moved directory on tmpfs")
    stop_in_holdover(host)
    (tmp_path / "parent").mkdir()
    old_clock = curlew.Clock(host.runtime_directory.rename(tmp_path / "parent" / "moved"))
    new_clock = curlew.Clock(host.runtime_directory)
    with host.start_daemon() as daemon:
        host.wait_for_status(process_id=daemon.pid, limit="behind_served_time")
        assert not old_clock.now()
        assert not new_clock.now()
        daemon.kill()
    # A deleted page gives no answers, so the next daemon need not wait.
    shutil.rmtree(tmp_path / "parent")
    with host.start_daemon():
        wait_until(new_clock.now, "an answer")
        assert not old_clock.now()


@requires_mount_namespace
@pytest.mark.parametrize("moved_name", ["a b/run", "a b"])
def test_container_has_no_answer_from_a_moved_page(tmp_path: Path, moved_name: str) -> None:
    """With an empty state directory, the next daemon takes its start for the first one."""
    for name in ("a b", "mount point", "parent"):
        (tmp_path / name).mkdir()
    script = """
import curlew, os, sys, time
clock = curlew.Clock(sys.argv[1])
print(bool(clock.now()))
os.rename(sys.argv[2], sys.argv[3])
time.sleep(0.01)  # The delay of a new page.
print(bool(clock.now()), bool(curlew.Clock(sys.argv[1]).now()))
"""
    with start_local_servers(3) as addresses:
        host = Host(tmp_path / "a b", addresses)
        stop_in_holdover(host)
    mount_point = tmp_path / "mount point"
    paths = [mount_point, tmp_path / moved_name, tmp_path / "parent/moved"]
    command = [sys.executable, "-Bc", script, *map(str, paths)]
    result = run_program(
        *wrap_in_mounts({host.runtime_directory: mount_point}, command),
        env={**os.environ, "PYTHONPATH": str(Path(curlew.__file__).parents[1])},
    )
    assert result.stdout.split() == ["True", "False", "False"], result.stderr


def test_deleted_page_of_a_paused_daemon_stops_answering(host: Host) -> None:
    """A daemon in another PID namespace does not see the paused one's lock."""
    with host.start_daemon() as daemon:
        host.wait_for_rate()
        clock = curlew.Clock(host.runtime_directory)
        with pause_processes([daemon.pid]):
            time.sleep(2.1)
            assert clock.read().stamp
            shutil.rmtree(host.runtime_directory)
            time.sleep(0.01)
            assert not clock.read().stamp
        wait_until(clock.now, "an answer")


def test_change_of_counter_keeps_the_order_of_holdover_answers(tmp_path: Path) -> None:
    with start_scripted_servers(3) as servers:
        host = Host(tmp_path, get_addresses(servers))
        stop_in_holdover(host)
        if host.query_json("status")["counter_source"] != "tsc":
            pytest.skip("this machine has only one counter")
        time.sleep(3)
        clock = curlew.Clock(host.runtime_directory)
        last_stamp = wait_until(clock.now, "an answer in holdover")
        for server in servers:
            server.offset_ns = -2 * 10**9
        host.config_path.write_text(f'counter = "monotonic_raw"\n{host.config_path.read_text()}')
        with host.start_daemon() as daemon:
            host.wait_for_status(process_id=daemon.pid)
            assert wait_until(clock.now, "an answer").time_ns >= last_stamp.time_ns


def test_history_waits_for_a_state_directory_that_cannot_be_locked(
    host: Host, tmp_path: Path
) -> None:
    log_path = tmp_path / "log"
    with log_path.open("w") as log, host.start_daemon(stderr=log) as daemon:
        host.wait_for_quorum()
        with pause_processes([daemon.pid]):
            os.waitpid(daemon.pid, os.WUNTRACED)
            host.state_directory.rename(tmp_path / "moved")
            host.state_directory.mkdir()
            host.state_directory.chmod(0o777)
            counter = host.query_json("now")["counter"]
        message = f"history: {host.state_directory}: writable by other users"
        wait_until(lambda: message in log_path.read_text(), "a refused write")
        with pause_processes([daemon.pid]):
            os.waitpid(daemon.pid, os.WUNTRACED)
            shutil.rmtree(host.state_directory)
            (tmp_path / "moved").rename(host.state_directory)
        daemon.terminate()
        daemon.wait(60)
    arguments = ["restamp", "--state-dir", host.state_directory, "-"]
    result = run_program("curlewctl", *arguments, input=f"counter\n{counter}\n")
    assert result.returncode == 0, result.stderr
    assert "unknown" not in result.stdout
