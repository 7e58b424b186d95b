"""The stamp writer beside other users, locks, signals, threads and processes."""

import fcntl
import os
import sys
from pathlib import Path

import pytest
from programs import SOURCE_DIRECTORY, run_program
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


def test_number_file_is_writable_for_the_users_of_the_directory(tmp_path: Path) -> None:
    # The name of the extended attribute would exceed 255 bytes.
    name = "a" * 240
    for directory_mode, expected_mode in [(0o1777, 0o666), (0o775, 0o664), (0o755, 0o644)]:
        directory = tmp_path / str(directory_mode)
        directory.mkdir()
        directory.chmod(directory_mode)
        run_script(directory, f"os.umask(0o077); curlew.StampWriter({name!r}, max_file_size=168)")
        assert (directory / f".{name}.next").stat().st_mode & 0o777 == expected_mode


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_writer_continues_after_its_process_has_dropped_the_read_permission(tmp_path: Path) -> None:
    script = """
os.umask(0o027)
writer = curlew.StampWriter("private")
os.setgroups([]); os.setgid(65534); os.setuid(65534)
append_event(2)
writer.close()
"""
    run_script(tmp_path, script)
    assert merge_event_ids(tmp_path / "private") == ([2], True)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
@pytest.mark.parametrize("has_number_file", [True, False])
def test_user_who_cannot_read_the_directory_reuses_no_number(
    tmp_path: Path, has_number_file: bool
) -> None:
    """Release 0.6.0 left only the attribute, which that user can list but not read."""
    script = f"""
writer.close()
curlew.StampWriter("feed", max_file_size=168).close()
os.unlink("feed.00000000")
if not {has_number_file}:
    os.unlink(".feed.next")
os.chmod(".", 0o733)
os.chmod(".feed.next", 0o666) if {has_number_file} else None
os.setgroups([]); os.setgid(65534); os.setuid(65534)
try:
    curlew.StampWriter("feed", max_file_size=168).close()
except PermissionError:
    pass
"""
    run_script(tmp_path, script)
    assert [path.name for path in tmp_path.glob("feed.*")] == ["feed.00000001"] * has_number_file


def test_archive_command_of_the_manual_keeps_a_repeated_number(tmp_path: Path) -> None:
    manual = (SOURCE_DIRECTORY / "docs/library.md").read_text()
    (command,) = (line for line in manual.splitlines() if line.startswith("mv "))
    (tmp_path / "archive").mkdir()
    for event_id in (2, 3):
        directory = tmp_path / str(event_id)  # Each is a disk that has not used the number 0.
        directory.mkdir()
        (directory / "archive").symlink_to("../archive")
        script = "writer = curlew.StampWriter('feed.stamps', max_file_size=10**6)\n"
        run_script(directory, script + f"append_event({event_id})")
        run_program("/bin/sh", "-c", command, cwd=directory).check_returncode()
    assert merge_event_ids(*tmp_path.glob("archive/*"))[0] == [2, 3]
