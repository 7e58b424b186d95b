"""The stamp writer in processes that are killed, exit without closing it, or fork."""

import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from programs import SOURCE_DIRECTORY, run_program, start_program, wait_until

PREAMBLE = f"""
import ctypes, errno, os, sys, time
sys.path.insert(0, {str(SOURCE_DIRECTORY / "python")!r})
import curlew
writer = curlew.StampWriter("stamps")
def append_event(event_id): writer.append_stamp(curlew.Stamp(event_id, 0, 1000), event_id)
append_event(1)
"""


def merge_event_ids(*paths: Path) -> tuple[list[int], bool]:
    """Returns the identifiers, and whether the files are complete."""
    result = run_program("curlewctl", "merge", *paths)
    event_ids = [int(row.split(",")[3]) for row in result.stdout.splitlines()[1:]]
    return event_ids, result.returncode == 0


def run_script(directory: Path, script: str) -> None:
    result = run_program(sys.executable, "-B", "-c", PREAMBLE + script, cwd=directory, timeout=60)
    assert (result.returncode, result.stderr) == (0, "")


def test_killed_writer_keeps_events_that_it_never_flushed(tmp_path: Path) -> None:
    script = PREAMBLE + "append_event(2); print(flush=True); time.sleep(600)"
    with start_program(
        sys.executable, "-B", "-c", script, cwd=tmp_path, stdout=subprocess.PIPE
    ) as process:
        process.stdout.readline()
        wait_until(lambda: len(merge_event_ids(tmp_path / "stamps")[0]) == 2, "the timed flush")
    assert process.returncode == -signal.SIGKILL
    assert merge_event_ids(tmp_path / "stamps") == ([1, 2], False)


@pytest.mark.parametrize(
    ("script", "is_complete"),
    [
        ("append_event(2); ctypes.CDLL(None).exit(0)", False),
        ("os.fork() or sys.exit(); os.wait(); append_event(2)", True),
        ("os.fork() and os._exit(0); append_event(2)", True),
    ],
    ids=["exit without close", "parent continues", "child continues"],
)
def test_each_event_is_written_once(tmp_path: Path, script: str, is_complete: bool) -> None:
    run_script(tmp_path, script)
    assert merge_event_ids(tmp_path / "stamps") == ([1, 2], is_complete)


@pytest.mark.parametrize("max_file_size", [0, 168], ids=["open file", "between rotated files"])
def test_second_process_to_continue_the_file_gets_an_error(
    tmp_path: Path, max_file_size: int
) -> None:
    script = f"""
writer = curlew.StampWriter("shared", max_file_size={max_file_size})
append_event(1)
if os.fork() == 0:
    append_event(2)
    sys.exit()
os.wait()
append_event(3)
try:
    writer.close()
except OSError as error:
    sys.exit(error.errno != errno.EBUSY)
sys.exit("close() succeeded")
"""
    run_script(tmp_path, script)
    assert merge_event_ids(*tmp_path.glob("shared*")) == ([1, 2], True)


@pytest.mark.parametrize("continuing_process", ["child", "parent"])
def test_file_rotates_by_age_after_a_fork(tmp_path: Path, continuing_process: str) -> None:
    script = f"""
writer = curlew.StampWriter("aged", max_file_age_ns=100_000_000)
append_event(1)
child_id = os.fork()
if (child_id == 0) == {continuing_process == "child"}:
    while os.path.getsize("aged.00000000") < 168:
        time.sleep(0.01)
    append_event(2)
    writer.close()
os._exit(child_id and os.waitstatus_to_exitcode(os.wait()[1]))
"""
    run_script(tmp_path, script)
    assert merge_event_ids(*tmp_path.glob("aged.*")) == ([1, 2], True)


def test_close_syncs_the_directory_of_the_file_after_chdir(tmp_path: Path) -> None:
    tracer = ["/usr/bin/strace", "--follow-forks", "--decode-fds", "--trace=fsync"]
    script = PREAMBLE + "os.chdir('/'); writer.close()"
    result = run_program(*tracer, sys.executable, "-B", "-c", script, cwd=tmp_path, timeout=60)
    synced_paths = re.findall(r"fsync\(\d+<(.*?)>", result.stderr)
    assert synced_paths == [str(tmp_path / "stamps"), str(tmp_path)]


def test_python_options_reach_the_writer(tmp_path: Path) -> None:
    script = """
options = {"max_file_size": 192, "buffer_event_count": 1}
with curlew.StampWriter("part.bin", **options) as writer:
    os.chdir("/")
    for event_id in range(1, 6):
        append_event(event_id)
"""
    run_script(tmp_path, script)
    paths = list(tmp_path.glob("part.*.bin"))
    assert len(paths) == 3
    assert merge_event_ids(*paths) == ([1, 2, 3, 4, 5], True)


def test_python_writer_refuses_events_on_request(tmp_path: Path) -> None:
    script = """
writer = curlew.StampWriter("small", buffer_event_count=1, refuses_when_full=True)
try:
    for event_id in range(1000):
        append_event(event_id)
except OSError as error:
    sys.exit(error.errno != errno.ENOBUFS)
sys.exit("no event was refused")
"""
    run_script(tmp_path, script)
