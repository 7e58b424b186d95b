"""The stamp writer beside other users, locks, signals, threads and processes."""

import fcntl
import os
import sys
from pathlib import Path

import pytest
from programs import run_program
from test_stamp_writer import PREAMBLE, merge_event_ids, run_script


def test_rotation_does_not_wait_for_a_flock_on_the_directory(tmp_path: Path) -> None:
    descriptor = os.open(tmp_path, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    tracer = ["/usr/bin/strace", "--follow-forks", "--trace=nanosleep,clock_nanosleep"]
    script = "writer = curlew.StampWriter('part', max_file_size=168); append_event(2)"
    result = run_program(*tracer, sys.executable, "-B", "-c", PREAMBLE + script, cwd=tmp_path)
    os.close(descriptor)
    assert (result.returncode, result.stderr.count("nanosleep")) == (0, 0)
    assert merge_event_ids(*tmp_path.glob("part.*")) == ([2], True)


def test_signal_during_fork_raises_and_leaves_the_writer_usable(tmp_path: Path) -> None:
    script = """
import functools, signal, threading
signal.signal(signal.SIGINT, signal.default_int_handler)
# The signal stays pending, because this hook consists of C functions.
os.register_at_fork(before=functools.partial(ctypes.CDLL(None).kill, os.getpid(), signal.SIGINT))
try:
    os.fork() or os._exit(0)
    sys.exit("SIGINT was discarded")
except KeyboardInterrupt:
    pass
thread = threading.Thread(target=append_event, args=[2], daemon=True)
thread.start()
thread.join(30)
"""
    run_script(tmp_path, script)
    assert merge_event_ids(tmp_path / "stamps") == ([1, 2], True)


def test_multiprocessing_worker_writes_the_events_of_its_threads(tmp_path: Path) -> None:
    script = """
import multiprocessing, threading
def append_events():
    threading.main_thread().join()
    for event_id in (2, 3):
        time.sleep(0.003)
        append_event(event_id)
thread = lambda: threading.Thread(target=append_events).start()
worker = multiprocessing.get_context("fork").Process(target=thread)
worker.start()
worker.join()
"""
    run_script(tmp_path, script)
    assert merge_event_ids(tmp_path / "stamps")[0] == [1, 2, 3]


def test_number_file_is_writable_for_the_users_of_the_directory(tmp_path: Path) -> None:
    # The name of the extended attribute would exceed 255 bytes.
    name = "a" * 245
    for directory_mode, expected_mode in [(0o1777, 0o666), (0o775, 0o664), (0o755, 0o644)]:
        directory = tmp_path / str(directory_mode)
        directory.mkdir()
        directory.chmod(directory_mode)
        run_script(directory, f"os.umask(0o077); curlew.StampWriter({name!r}, max_file_size=168)")
        assert (directory / f".{name}.next").stat().st_mode & 0o777 == expected_mode


# The child runs its lines after the parent has closed the writer and copied its files to "copy".
CLOSE_IN_PARENT = """
import glob, shutil
read_end, write_end = os.pipe()
if os.fork():
    writer.close()
    os.mkdir("copy")
    for path in glob.glob("feed*"):
        shutil.copy(path, "copy")
    os.write(write_end, b"x")
    sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
os.read(read_end, 1)
"""
CLOSE_WITHOUT_COPY = CLOSE_IN_PARENT.replace('shutil.copy(path, "copy")', "pass")


@pytest.mark.parametrize("option", ["max_file_size=168", "max_file_age_ns=200_000_000"])
def test_child_restores_the_continuation_mark(tmp_path: Path, option: str) -> None:
    start = f"writer = curlew.StampWriter('feed', {option}); append_event(1)"
    run_script(tmp_path, start + CLOSE_IN_PARENT + "time.sleep(0.2); append_event(2)")
    path = (tmp_path / "feed.00000000").replace(tmp_path / "copy/feed.00000000")
    assert "the writer was still running" in run_program("curlewctl", "merge", path).stderr


def test_merge_refuses_a_copy_from_before_a_child_continued(tmp_path: Path) -> None:
    start = "writer = curlew.StampWriter('feed'); append_event(1)"
    run_script(tmp_path, start + CLOSE_WITHOUT_COPY + "append_event(2)")
    # The copy of a file system snapshot: one event, and an end record with that count.
    contents = (tmp_path / "feed").read_bytes()
    (tmp_path / "copy/feed").write_bytes(
        contents[:144] + contents[-24:-8] + (1).to_bytes(8, "little")
    )
    result = run_program("curlewctl", "merge", "copy/feed", "feed", cwd=tmp_path)
    assert (result.returncode, result.stdout) == (2, "")
    assert "copy/feed: the file is a copy of the input feed" in result.stderr


def test_child_gets_an_error_if_the_resumed_file_is_deleted(tmp_path: Path) -> None:
    script = """
append_event(2)
os.unlink("feed")
try:
    writer.close()
except OSError as error:
    sys.exit(error.errno != errno.EBUSY)
sys.exit("close() succeeded")
"""
    run_script(tmp_path, "writer = curlew.StampWriter('feed')" + CLOSE_WITHOUT_COPY + script)


def test_child_does_not_resume_a_file_that_an_archiver_has_read(tmp_path: Path) -> None:
    script = """
try:
    append_event(2)
except OSError as error:
    sys.exit(error.errno != errno.EBUSY)
sys.exit("append_stamp() succeeded")
"""
    start = "writer = curlew.StampWriter('feed'); append_event(1)"
    run_script(tmp_path, start + CLOSE_IN_PARENT + script)
    assert (tmp_path / "feed").read_bytes() == (tmp_path / "copy/feed").read_bytes()
    assert merge_event_ids(tmp_path / "feed") == ([1], True)


def test_idle_child_does_not_finish_a_file_that_lacks_events(tmp_path: Path) -> None:
    script = """
import select
parent_descriptor = os.pidfd_open(os.getpid())
if os.fork():
    append_event(2)
    os._exit(0)
select.select([parent_descriptor], [], [])
writer.close()
"""
    run_script(tmp_path, script)
    assert not merge_event_ids(tmp_path / "stamps")[1]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-close-changes-rotated-file.md"
)
def test_close_does_not_change_a_rotated_file(tmp_path: Path) -> None:
    script = """
import pathlib
writer = curlew.StampWriter("feed", max_file_size=168)
append_event(1)
writer.flush()
contents = pathlib.Path("feed.00000000").read_bytes()
writer.close()
assert pathlib.Path("feed.00000000").read_bytes() == contents
"""
    run_script(tmp_path, script)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_child_that_drops_its_read_permission_continues_the_file(tmp_path: Path) -> None:
    script = """
os.umask(0o027)
writer = curlew.StampWriter("private")
parent_id = os.getpid()
if os.fork():
    sys.exit()
os.setgroups([]); os.setgid(65534); os.setuid(65534)
while os.getppid() == parent_id:
    time.sleep(0.01)
append_event(2)
writer.close()
"""
    run_script(tmp_path, script)
    assert merge_event_ids(tmp_path / "private") == ([2], True)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
@pytest.mark.parametrize(
    ("read_time", "expected_ids"),
    [
        ("never", [1, 2]),
        ("after_close", [1]),
        pytest.param(
            "before_close",
            [1, 2],
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bug-setuid-before-fork.md"
            ),
        ),
    ],
)
def test_setuid_before_fork_resumes_a_file_whose_end_is_unread(
    tmp_path: Path, read_time: str, expected_ids: list[int]
) -> None:
    script = f"""
import errno
os.umask(0o027)
writer = curlew.StampWriter("private")
append_event(1)
if {read_time == "before_close"}:
    open("private").close()
os.setgroups([]); os.setgid(65534); os.seteuid(65534)
parent_id = os.getpid()
if os.fork():
    writer.close()
    if {read_time == "after_close"}:
        os.seteuid(0)
        open("private").close()
    sys.exit()
while os.getppid() == parent_id:
    time.sleep(0.01)
try:
    append_event(2)
    writer.close()
except OSError as error:
    assert error.errno == errno.EBUSY
    os._exit(0)
"""
    run_script(tmp_path, script)
    assert merge_event_ids(tmp_path / "private") == (expected_ids, True)


@pytest.mark.parametrize("last_process", ["only", "parent", "child"])
def test_last_close_removes_the_inotify_watch(tmp_path: Path, last_process: str) -> None:
    script = f"""
import pathlib
def count_watches():
    paths = list(pathlib.Path("/proc/self/fdinfo").iterdir())
    return sum(path.read_text().count("inotify wd:") for path in paths if path.exists())
os.umask(0o027)
open_writer = curlew.StampWriter("open")
initial_count = count_watches()
writer = curlew.StampWriter("private")
parent_id = os.getpid()
if {last_process == "parent"}:
    os.waitpid(os.fork() or os._exit(0), 0)
if {last_process == "child"}:
    if os.fork():
        sys.exit()
    while os.getppid() == parent_id:
        time.sleep(0.01)
    initial_count = count_watches() - 1
writer.close()
pathlib.Path("leaked_count").write_text(str(count_watches() - initial_count))
"""
    run_script(tmp_path, script)
    assert (tmp_path / "leaked_count").read_text() == "0"
