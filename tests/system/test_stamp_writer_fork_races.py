"""Races between the processes that share a stamp writer, each in a fixed interleaving."""

import signal
import sys
from pathlib import Path

import pytest
from programs import run_program
from test_stamp_writer import PREAMBLE, merge_event_ids

# This handler precedes the library's, so the parent cannot write until it returns.
REGISTER_HANDLER = """
import ctypes
libc = ctypes.CDLL(None)
parent_handler = ctypes.CFUNCTYPE(None)(lambda: append_in_parent())
libc.__register_atfork(None, parent_handler, None, None)
"""


def capture_script_output(directory: Path, script: str, expected_exit_code: int = 0) -> str:
    """A failed `script` raises no AssertionError, so it does not count as an expected failure."""
    result = run_program(sys.executable, "-Bc", script, cwd=directory, timeout=60)
    if (result.returncode, result.stderr) != (expected_exit_code, ""):
        pytest.fail(f"exit code {result.returncode}: {result.stderr}")
    return result.stdout


@pytest.mark.parametrize("max_age_s", [0, 3600])
@pytest.mark.parametrize("written_size", [0, 10])
@pytest.mark.parametrize("child_event_ids", [[], [2]])
def test_child_finishes_a_file_whose_parent_ended_before_the_end_record(
    tmp_path: Path, max_age_s: int, written_size: int, child_event_ids: list[int]
) -> None:
    script = f"""
import glob, resource, signal
writer.close()
writer = curlew.StampWriter("feed", max_file_age_ns={max_age_s} * 10**9)
append_event(1)
read_descriptor, write_descriptor = os.pipe()
if os.fork():
    # SIGXFSZ ends the parent at the write of the end record.
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    max_size = os.path.getsize(*glob.glob("feed*")) + {written_size}
    resource.setrlimit(resource.RLIMIT_FSIZE, (max_size, max_size))
    writer.close()
    os._exit(0)
os.close(write_descriptor)
os.read(read_descriptor, 1)
for event_id in {child_event_ids}:
    append_event(event_id)
writer.close()
"""
    capture_script_output(tmp_path, PREAMBLE + script, expected_exit_code=-signal.SIGXFSZ)
    assert merge_event_ids(*tmp_path.glob("feed*")) == ([1, *child_event_ids], True)


def test_first_appender_keeps_its_event_if_the_child_forks_again(tmp_path: Path) -> None:
    script = """
import contextlib, pathlib
parent_id = os.getpid()
parent_appended, child_ready = os.eventfd(0), os.eventfd(0)
def append_in_parent():
    if os.getpid() != parent_id:
        return
    append_event(2)
    os.eventfd_write(parent_appended, 1)
    wait_channel = pathlib.Path(f"/proc/{os.eventfd_read(child_ready)}/wchan")
    # The child's append either returns or polls for the parent's write.
    while not os.path.exists("appended") and "nanosleep" not in wait_channel.read_text():
        time.sleep(0.001)
if libc.fork() == 0:
    os.eventfd_read(parent_appended)
    libc.fork() or os._exit(0)
    os.eventfd_write(child_ready, os.getpid())
    with contextlib.suppress(OSError):
        append_event(3)
    pathlib.Path("appended").touch()
    with contextlib.suppress(OSError):
        writer.close()
    os._exit(0)
os.wait()
try:
    writer.close()
except OSError as error:
    print(errno.errorcode[error.errno])
"""
    close_error = capture_script_output(tmp_path, REGISTER_HANDLER + PREAMBLE + script)
    assert (close_error, merge_event_ids(tmp_path / "stamps")) == ("", ([1, 2], True))


def test_grandchild_finishes_a_file_whose_first_appender_has_ended(tmp_path: Path) -> None:
    script = """
import select
def append_in_parent():
    if os.getpid() == parent_id:
        append_event(2)
    os._exit(0)
parent_id = os.getpid()
for _ in range(2):
    parent_descriptor = os.pidfd_open(os.getpid())
    libc.fork()
    select.select([parent_descriptor], [], [])
writer.close()
"""
    capture_script_output(tmp_path, REGISTER_HANDLER + PREAMBLE + script)
    assert merge_event_ids(tmp_path / "stamps") == ([1], True)


def test_child_continues_a_file_whose_parent_was_killed_before_its_watch(tmp_path: Path) -> None:
    script = """
import select
parent_descriptor = os.pidfd_open(os.getpid())
if os.fork() == 0:
    select.select([parent_descriptor], [], [])
    append_event(2)
writer.close()
"""
    # Without -f, strace kills only the parent, after its close has claimed the file's end.
    result = run_program(
        *("/usr/bin/strace", "-o", "/dev/null", "--inject=inotify_add_watch:signal=SIGKILL"),
        *(sys.executable, "-Bc", PREAMBLE + script),
        cwd=tmp_path,
        timeout=60,
    )
    assert (result.returncode, result.stderr) == (-signal.SIGKILL, "")
    assert merge_event_ids(tmp_path / "stamps") == ([1, 2], True)


def test_idle_child_ends_a_series_that_its_parent_rotated(tmp_path: Path) -> None:
    script = """
import pathlib, select
writer.close()
writer = curlew.StampWriter("feed", max_file_age_ns=10**9)
(path,) = pathlib.Path().glob("feed*")
finished_size = path.stat().st_size + 2 * 24  # One event and the end record.
append_event(1)
parent_descriptor = os.pidfd_open(os.getpid())
if os.fork():
    while path.stat().st_size < finished_size:
        time.sleep(0.01)
    os._exit(0)
select.select([parent_descriptor], [], [])
writer.close()
"""
    capture_script_output(tmp_path, PREAMBLE + script)
    result = run_program("curlewctl", "merge", *tmp_path.glob("feed*"))
    assert result.returncode == 0
    assert "still running" not in result.stderr
