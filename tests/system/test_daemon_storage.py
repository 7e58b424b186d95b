"""curlewd with full, failing and stalled disks, and killed at each system call of a save."""

import collections
import re
import resource
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import curlew
import pytest
from curlew_daemon import Host, clear_fault, start_local_servers
from namespaces import requires_mount_namespace, wrap_in_mounts
from programs import build_command, run_program, start_program, wait_until
from scripted_server import ScriptedServer, get_addresses, start_scripted_servers


@pytest.fixture(scope="module")
def addresses() -> Iterator[list[str]]:
    with start_local_servers(3) as addresses:
        yield addresses


@pytest.fixture
def scripted_servers() -> Iterator[list[ScriptedServer]]:
    with start_scripted_servers(3) as servers:
        yield servers


def get_saved_sequence(host: Host) -> int:
    saved = host.query_json("status").get("saved_calibration")
    return saved["sequence"] if saved else 0


def test_disk_faults_raise_alarms_and_stop_neither_time_nor_shutdown(
    tmp_path: Path, addresses: list[str]
) -> None:
    host = Host(tmp_path, addresses, "durable_ceiling = false", fault_path=tmp_path / "fault")
    with (tmp_path / "fault").open("wb", buffering=0) as fault_file:

        def set_fault(code: bytes) -> None:
            fault_file.seek(0)
            fault_file.write(code)

        def wait_for_alarm(kind: str, message: str) -> None:
            wait_until(lambda: message in host.get_alarms().get(kind, ""), f"alarm {kind}")
            host.wait_for_sync()
            host.read_checked_time()

        set_fault(b"f")
        with host.start_daemon() as daemon:
            wait_for_alarm("save_failed", "No space left")
            set_fault(b"e")
            wait_for_alarm("save_failed", "Input/output error")
            assert get_saved_sequence(host) == 0

            set_fault(b"0")
            wait_until(lambda: get_saved_sequence(host), "a save")
            assert "save_failed" not in host.get_alarms()

            set_fault(b"s")
            wait_for_alarm("save_stalled", "not completed")
            daemon.terminate()
            assert daemon.wait(60) == 0

        saved = host.query_json("status")["saved_calibration"]
        with host.start_daemon() as daemon:
            assert host.wait_for_status(process_id=daemon.pid)["loaded_calibration"] == saved
            host.wait_for_quorum()


@pytest.mark.parametrize("fault", ["full disk", "no descriptor"])
def test_answers_outlast_the_ceiling_of_the_last_calibration(
    tmp_path: Path, addresses: list[str], fault: str
) -> None:
    host = Host(tmp_path, addresses, fault_path=tmp_path / "fault")
    (tmp_path / "fault").write_text("0")
    clock = curlew.Clock(host.runtime_directory)
    with host.start_daemon() as daemon:
        host.wait_for_rate()
        if fault == "full disk":
            (tmp_path / "fault").write_text("f")
        else:
            resource.prlimit(daemon.pid, resource.RLIMIT_NOFILE, (3, 3))
        wait_until(lambda: "save_failed" in host.get_alarms(), "a failed save")
        time.sleep(31)
        assert clock.now()


@pytest.mark.parametrize("fault", ["e", "s"], ids=["error", "stall"])
def test_failed_disk_ends_the_answers_until_it_recovers(
    tmp_path: Path, addresses: list[str], fault: str
) -> None:
    host = Host(tmp_path, addresses, fault_path=tmp_path / "fault")
    (tmp_path / "fault").write_text("0")
    clock = curlew.Clock(host.runtime_directory)
    with host.start_daemon():
        host.wait_for_rate()
        (tmp_path / "fault").write_text(fault)
        time.sleep(31)
        assert not clock.now()
        host.wait_for_status(limit="commit_wait")
        clear_fault(tmp_path / "fault")
        wait_until(clock.now, "an answer")


@requires_mount_namespace
@pytest.mark.parametrize("setting", ["", "durable_ceiling = false"])
def test_check_config_reports_a_read_only_state_directory(tmp_path: Path, setting: str) -> None:
    host = Host(tmp_path, ["192.0.2.1"], setting)
    command = build_command("curlewctl", "check-config", host.config_path)
    assert "not writable" not in run_program(*command).stderr
    result = run_program(*wrap_in_mounts({tmp_path: tmp_path}, command))
    assert ("is not writable (Read-only file system)" in result.stderr) == (setting == "")


def test_stalled_load_does_not_prolong_the_answers_of_other_settings(
    tmp_path: Path, addresses: list[str]
) -> None:
    host = Host(tmp_path, addresses, fault_path=tmp_path / "fault")
    with host.start_daemon() as daemon:
        host.wait_for_rate()
        previous_process_id = daemon.pid
    clock = curlew.Clock(host.runtime_directory)
    assert clock.now()
    host.config_path.write_text("tolerated_liars = 0\n" + host.config_path.read_text())
    (tmp_path / "fault").write_text("r")
    with host.start_daemon():
        wait_until(lambda: clock.now() is None, "the end of the answers")
        # The new daemon has no status until its wait for the load ends.
        assert host.query_json("status")["process_id"] == previous_process_id


def test_stalled_load_keeps_the_answers_after_a_harmless_change(
    tmp_path: Path, addresses: list[str]
) -> None:
    host = Host(tmp_path, addresses, fault_path=tmp_path / "fault")
    with host.start_daemon():
        host.wait_for_rate()
    clock = curlew.Clock(host.runtime_directory)
    assert clock.now()
    (tmp_path / "fault").write_text("r")
    with start_local_servers(1) as added_addresses:
        with host.config_path.open("a") as file:
            file.write(f'\n[[server]]\naddress = "{added_addresses[0]}"\n')
        with host.start_daemon():
            time.sleep(8)
            assert clock.now()


@pytest.mark.parametrize("has_calibration", [True, False])
def test_load_that_exceeds_its_timeout_loses_neither_time_nor_the_calibration(
    tmp_path: Path, addresses: list[str], has_calibration: bool
) -> None:
    host = Host(tmp_path, addresses, "durable_ceiling = false", fault_path=tmp_path / "fault")
    saved = None
    if has_calibration:
        with host.start_daemon() as daemon:
            host.wait_for_quorum()
            daemon.terminate()
            assert daemon.wait(60) == 0
        saved = host.query_json("status")["saved_calibration"]
        assert saved

    (tmp_path / "fault").write_text("r")
    with host.start_daemon() as daemon:
        host.wait_for_status(process_id=daemon.pid)
        host.wait_for_quorum()
        assert "exceeded the timeout" in host.get_alarms()["calibration_rejected"]
        time_ns = host.read_checked_time()

        clear_fault(tmp_path / "fault")
        assert wait_until(lambda: get_saved_sequence(host), "a save") > has_calibration
        assert host.query_json("status")["loaded_calibration"] == saved
        assert "calibration_rejected" not in host.get_alarms()
        assert host.read_checked_time() > time_ns


@pytest.mark.parametrize("fault_code", ["f", "e", "s"], ids=["full", "error", "stall"])
def test_first_start_on_an_unusable_disk_answers_after_the_repair(
    tmp_path: Path, addresses: list[str], fault_code: str
) -> None:
    host = Host(tmp_path, addresses, fault_path=tmp_path / "fault")
    (tmp_path / "fault").write_text(fault_code)
    with host.start_daemon() as daemon:
        host.wait_for_status(process_id=daemon.pid, limit="commit_wait")
        clock = curlew.Clock(host.runtime_directory)
        time.sleep(2)
        assert clock.now() is None
        clear_fault(tmp_path / "fault")
        wait_until(clock.now, "an answer")


class TracedSaves:
    """Restarts a daemon, and traces the calls of its first save on its state directory."""

    def __init__(self, directory: Path, servers: list[ScriptedServer], setting: str) -> None:
        settings = f'history.enabled = false\nlog_level = "warn"\n{setting}'
        self.host = Host(directory, get_addresses(servers), settings)
        self.servers = servers
        self.durable_sequence = 0
        self.exit_code: int | None = None
        self.has_durable_ceiling = not setting

    def set_silence(self, is_silent: bool) -> None:
        for server in self.servers:
            server.is_silent = is_silent

    def trace_save(self, *strace_options: str) -> list[str]:
        """Checks what the daemon loads, and returns the names of its saves' system calls."""
        names = ("", "calibration", "calibration.new", "calibration.old", "ceiling")
        paths = [f"--trace-path={self.host.state_directory / name}" for name in names]
        # Without these, the daemon saves nothing until its servers reply, and then at once.
        for name in ("clock", "distrust"):
            (self.host.runtime_directory / name).unlink(missing_ok=True)
        self.set_silence(True)
        with self.host.start_daemon() as daemon:
            loaded = self.host.wait_for_status(process_id=daemon.pid)["loaded_calibration"]
            assert (loaded["sequence"] if loaded else 0) >= self.durable_sequence
            tracer = shutil.which("strace") or "strace"
            with start_program(
                tracer, "-f", "-p", daemon.pid, *paths, *strace_options, stderr=subprocess.PIPE
            ) as strace:
                assert strace.stderr is not None
                first_line = strace.stderr.readline()
                if "not permitted" in first_line or "ptrace_scope" in first_line:
                    pytest.skip("this user may not attach to a process")
                self.set_silence(False)
                self.stop_after_first_save(daemon)
                trace = strace.stderr.read()
        self.durable_sequence = max(self.durable_sequence, get_saved_sequence(self.host))
        # The polling thread, whose ID is the process ID, must make none of the calls.
        calls = re.findall(rf"^\[pid +(?!{daemon.pid}\])(\d+)\] (\w+)\(", trace, re.M)
        # After the save, another thread releases the directory's lock.
        return [name for thread_id, name in calls if thread_id == calls[0][0]]

    def stop_after_first_save(self, daemon: subprocess.Popen[str]) -> None:
        """With a durable ceiling, that save precedes the first answer. Else SIGTERM causes it."""

        def is_serving() -> bool:
            return bool(self.host.query_json("status")["state"] == "serving")

        wait_until(lambda: daemon.poll() is not None or is_serving(), "an answer or an exit")
        if self.has_durable_ceiling:
            self.exit_code = daemon.poll()
            daemon.kill()
            daemon.wait(60)
        else:
            daemon.terminate()
            self.exit_code = daemon.wait(60)


SAVE_CALLS = [
    "newfstatat",
    "unlink",
    "openat",
    "write",
    "fsync",
    "close",
    "rename",
    "rename",
    "newfstatat",
    "openat",
    "fsync",
    "close",
]
# A process's first save then opens the file `ceiling`.
RESERVATION_CALLS = ["openat", "read", "fsync", "openat", "fsync", "close"]


@pytest.mark.parametrize("setting", ["", "durable_ceiling = false"], ids=["default", "unlimited"])
@pytest.mark.parametrize("fault", ["signal=KILL", "error=EIO"])
def test_fault_at_each_system_call_of_a_save(
    tmp_path: Path,
    scripted_servers: list[ScriptedServer],
    monkeypatch: pytest.MonkeyPatch,
    fault: str,
    setting: str,
) -> None:
    # LeakSanitizer cannot run in a traced process.
    monkeypatch.setenv("ASAN_OPTIONS", "detect_leaks=0")
    saves = TracedSaves(tmp_path, scripted_servers, setting)
    call_counts: collections.Counter[str] = collections.Counter()
    calls = SAVE_CALLS if setting else SAVE_CALLS + RESERVATION_CALLS
    for index, call in enumerate(calls):
        # Checks the state that the previous fault left, and restores the current file.
        saves.trace_save()
        assert saves.trace_save()[: len(calls)] == calls
        call_counts[call] += 1
        saves.trace_save(f"--inject={call}:{fault}:when={call_counts[call]}")
        if fault == "signal=KILL":
            assert saves.exit_code == -signal.SIGKILL
        elif call != "close" and index < len(SAVE_CALLS):
            assert saves.host.query_json("status")["failed_save_count"] > 0
    saves.trace_save()
    assert saves.durable_sequence >= len(SAVE_CALLS)
