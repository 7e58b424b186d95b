"""A successful close() implies a sync, whichever process has finished or continued the file."""

import re
import sys
from pathlib import Path

import pytest
from programs import run_program
from test_stamp_writer import PREAMBLE, run_script

EXPECT_CLOSE_ERROR = """
def expect_close_error(error_number):
    try:
        writer.close()
    except OSError as error:
        assert error.errno == error_number
    else:
        raise AssertionError("close() succeeded")
"""


def test_close_fails_after_the_maximum_age_of_a_file_that_a_child_continued(tmp_path: Path) -> None:
    script = """
writer = curlew.StampWriter("feed", max_file_age_ns=10**9)
append_event(1)
if os.fork() == 0:
    append_event(2)
    writer.flush()
    os._exit(0)
os.wait()
time.sleep(1.5)
# On a stalled machine, the file may have been finished before the child ended.
with open("feed.00000000", "rb") as file:
    if file.read()[-16:-12] != b"\\xfe\\xff\\xff\\xff":
        expect_close_error(errno.EBUSY)
"""
    run_script(tmp_path, EXPECT_CLOSE_ERROR + script)


def test_idle_child_syncs_the_events_that_it_inherited(tmp_path: Path) -> None:
    tracer = ["/usr/bin/strace", "-f", "-y", "--trace=fsync"]
    script = "os.wait() if os.fork() else writer.close(); os._exit(0)"
    result = run_program(*tracer, sys.executable, "-Bc", PREAMBLE + script, cwd=tmp_path)
    synced_paths = re.findall(r"fsync\(\d+<(.*?)>", result.stderr)
    assert synced_paths == [str(tmp_path / "stamps"), str(tmp_path)]


@pytest.mark.parametrize(
    ("max_file_size", "child_action"), [(0, "pass"), (1000, "pass"), (1000, "append_event(2)")]
)
def test_child_does_not_confirm_a_file_that_its_parent_failed_to_sync(
    tmp_path: Path, max_file_size: int, child_action: str
) -> None:
    tracer = ["/usr/bin/strace", "-f", "-o", "trace", "--inject=fsync:error=EIO"]
    tracer += [f"--trace-path={tmp_path / name}" for name in ("feed", "feed.00000000")]
    script = f"""
writer = curlew.StampWriter("feed", max_file_size={max_file_size})
append_event(1)
read_descriptor, write_descriptor = os.pipe()
if os.fork():
    expect_close_error(errno.EIO)
    os._exit(0)
os.close(write_descriptor)
os.read(read_descriptor, 1)
{child_action}
expect_close_error(errno.EIO)
"""
    script = PREAMBLE + EXPECT_CLOSE_ERROR + script
    result = run_program(*tracer, sys.executable, "-Bc", script, cwd=tmp_path)
    assert (result.returncode, result.stderr) == (0, "")


@pytest.mark.parametrize("pipe_count", [0, 20])
def test_child_without_descriptors_does_not_fail_its_parent(
    tmp_path: Path, pipe_count: int
) -> None:
    script = f"""
if os.fork() == 0:
    os.closerange(3, 1024)
    pipes = [os.pipe() for _ in range({pipe_count})]
    expect_close_error(errno.EBADF)
    os._exit(0)
os.wait()
append_event(2)
writer.close()
"""
    run_script(tmp_path, EXPECT_CLOSE_ERROR + script)
