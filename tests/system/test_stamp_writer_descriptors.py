"""An application closes the descriptors of a writer or converter, and reuses their numbers."""

import sys
from pathlib import Path

import pytest
from programs import SOURCE_DIRECTORY, run_program
from test_stamp_writer import EXPECT_CLOSE_ERROR, PREAMBLE, merge_event_ids, run_script


@pytest.mark.parametrize("child_action", ["pass", "append_event(3)"])
@pytest.mark.parametrize(
    "open_call",
    [
        "os.open('log', os.O_WRONLY)",
        "os.open('stamps', os.O_RDONLY)",
        "os.open('.', os.O_RDONLY)",
        "os.eventfd(0)",
    ],
)
def test_inherited_writer_does_not_use_reused_descriptors(
    tmp_path: Path, open_call: str, child_action: str
) -> None:
    script = f"""
import contextlib
if os.fork() == 0:
    os.closerange(3, 1024)
    descriptors = [{open_call} for _ in range(600)]
    with contextlib.suppress(OSError):
        {child_action}
    try:
        writer.close()
    except OSError as error:
        for descriptor in descriptors:
            os.fstat(descriptor)
        os._exit(error.errno)
    os._exit(0)
assert os.waitstatus_to_exitcode(os.wait()[1]) == errno.EBUSY
append_event(2)
writer.close()
"""
    (tmp_path / "log").touch()
    run_script(tmp_path, script)
    assert (tmp_path / "log").read_bytes() == b""
    assert merge_event_ids(tmp_path / "stamps") == ([1, 2], True)


def test_redirecting_a_closed_standard_input_after_a_fork_keeps_the_file(tmp_path: Path) -> None:
    script = """
os.closerange(0, 2)
if os.fork() == 0:
    os._exit(0)
os.wait()
for descriptor in (0, 1):
    os.dup2(os.open(os.devnull, os.O_RDWR), descriptor)
append_event(2)
writer.close()
"""
    run_script(tmp_path, script)
    assert merge_event_ids(tmp_path / "stamps") == ([1, 2], True)


def test_inherited_writer_does_not_close_a_new_writer_with_its_inode(tmp_path: Path) -> None:
    script = """
import contextlib
if os.fork() != 0:
    writer.close()
    os.unlink("stamps")
    os._exit(0)
os.closerange(3, 1024)
while os.path.exists("stamps"):
    time.sleep(0.1)
inherited_writer, writer = writer, curlew.StampWriter("stamps")
with contextlib.suppress(OSError):
    inherited_writer.close()
append_event(2)
writer.close()
"""
    run_script(tmp_path, script)
    assert merge_event_ids(tmp_path / "stamps") == ([2], True)


@pytest.mark.parametrize("has_forked", [False, True])
def test_creator_of_a_writer_does_not_use_reused_descriptors(
    tmp_path: Path, has_forked: bool
) -> None:
    script = f"""
if {has_forked}:
    os.wait() if os.fork() else os._exit(0)
writer.flush()
os.closerange(3, 1024)
descriptors = [os.open("log", os.O_WRONLY | os.O_CREAT) for _ in range(600)]
append_event(2)
expect_close_error(errno.EBADF)
for descriptor in descriptors:
    assert os.fstat(descriptor).st_size == 0
"""
    run_script(tmp_path, EXPECT_CLOSE_ERROR + script)
    assert merge_event_ids(tmp_path / "stamps") == ([1], False)


def test_library_leaves_closed_standard_streams_closed(tmp_path: Path) -> None:
    script = """
os.closerange(0, 2)
writer = curlew.StampWriter("feed")
converter = curlew.SystemTimeConverter(curlew.Clock("."))
append_event(2)
assert [os.open(os.devnull, os.O_RDWR) for _ in range(2)] == [0, 1]
writer.close()
"""
    run_script(tmp_path, script)
    assert merge_event_ids(tmp_path / "feed") == ([2], True)


def test_clock_opens_no_file_as_a_closed_standard_stream(tmp_path: Path) -> None:
    fixture_path = SOURCE_DIRECTORY / "tests/client/fixtures/clock-page-v1.bin"
    (tmp_path / "clock").write_bytes(fixture_path.read_bytes())
    script = PREAMBLE + "os.closerange(0, 3); os.chdir('.'); curlew.Clock('.').now()"
    tracer = ("/usr/bin/strace", "-o", "trace", "--trace=openat,chdir")
    assert run_program(*tracer, sys.executable, "-Bc", script, cwd=tmp_path).returncode == 0
    calls = (tmp_path / "trace").read_text().partition('chdir(".")')[2].splitlines()
    calls = [call for call in calls if "/clock" in call or '"/proc/' in call]
    assert any("/clock" in call for call in calls)
    assert not [call for call in calls if call.endswith(("= 0", "= 1", "= 2"))]


def test_stale_converter_does_not_close_the_timer_of_any_later_one(tmp_path: Path) -> None:
    """All timers have one inode, and the 64 tags repeat."""
    script = """
writer.close()
clock = curlew.Clock(".")
converters = []
for _ in range(130):
    os.closerange(3, 1024)
    converters.append(curlew.SystemTimeConverter(clock))
del converters[:-1]
os.fstat(3)
converters.clear()
assert os.dup(2) == 3
"""
    run_script(tmp_path, script)


def test_close_releases_a_descriptor_whose_fstat_fails(tmp_path: Path) -> None:
    """XFS gives EIO for every call after a disk error."""
    tracer = ["/usr/bin/strace", "-f", "-o", "trace", "--inject=%fstat,write:error=EIO"]
    tracer += [f"--trace-path={tmp_path / 'renamed'}"]
    script = """
writer.flush()
os.rename("stamps", "renamed")
append_event(2)
expect_close_error(errno.EIO)
assert not any(os.readlink(entry).endswith("renamed") for entry in os.scandir("/proc/self/fd"))
"""
    script = PREAMBLE + EXPECT_CLOSE_ERROR + script
    run_program(*tracer, sys.executable, "-Bc", script, cwd=tmp_path).check_returncode()


def test_threads_with_their_own_descriptor_tables_keep_their_writers(tmp_path: Path) -> None:
    script = """
from concurrent.futures import ThreadPoolExecutor
CLONE_FILES = 0x400
def write_files():
    assert ctypes.CDLL(None).unshare(CLONE_FILES) == 0
    os.closerange(3, 1024)
    for index in range(70):
        curlew.StampWriter(f"feed{index}").close()
ThreadPoolExecutor().submit(write_files).result()
append_event(2)
writer.close()
"""
    run_script(tmp_path, script)
    assert merge_event_ids(tmp_path / "stamps") == ([1, 2], True)


def test_number_that_is_reused_during_a_background_write_gets_no_event(tmp_path: Path) -> None:
    # The tracer logs each write, and holds it before the kernel looks up its descriptor.
    tracer = ["/usr/bin/strace", "-f", "-o", "trace", "--inject=write:delay_enter=2s"]
    tracer += ["--trace=write", f"--trace-path={tmp_path / 'stamps'}"]
    script = """
while open("trace").read().count("write(") < 2:  # The first one is the header.
    time.sleep(0.01)
os.closerange(3, 1024)
descriptors = [os.open("log", os.O_WRONLY | os.O_CREAT) for _ in range(100)]
expect_close_error(errno.EBADF)
"""
    script = PREAMBLE + EXPECT_CLOSE_ERROR + script
    run_program(*tracer, sys.executable, "-Bc", script, cwd=tmp_path).check_returncode()
    assert (tmp_path / "log").read_bytes() == b""
