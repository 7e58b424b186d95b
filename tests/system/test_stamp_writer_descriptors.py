"""A forked child closes the descriptors of an inherited writer, and reuses their numbers."""

import sys
from pathlib import Path

import pytest
from programs import run_program
from test_stamp_writer import PREAMBLE, merge_event_ids, run_script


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
    descriptors = [{open_call} for _ in range(20)]
    with contextlib.suppress(OSError):
        {child_action}
    try:
        writer.close()
    except OSError as error:
        for descriptor in descriptors:
            os.fstat(descriptor)
        os._exit(error.errno)
    os._exit(0)
assert os.waitstatus_to_exitcode(os.wait()[1]) == errno.EBADF
append_event(2)
writer.close()
"""
    (tmp_path / "log").touch()
    run_script(tmp_path, script)
    assert (tmp_path / "log").read_bytes() == b""
    assert merge_event_ids(tmp_path / "stamps") == ([1, 2], True)


def test_new_writer_of_the_child_does_not_inherit_a_stale_inotify_instance(tmp_path: Path) -> None:
    script = """
if os.fork() == 0:
    os.closerange(3, 1024)
    inherited_writer, writer = writer, curlew.StampWriter("child")
    append_event(1)
    read_descriptor, write_descriptor = os.pipe()
    if os.fork() == 0:
        os.close(write_descriptor)
        os.read(read_descriptor, 1)
        append_event(2)
    writer.close()
    os._exit(0)
"""
    run_script(tmp_path, script)
    assert merge_event_ids(tmp_path / "child") == ([1, 2], True)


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


def run_with_delayed_call(directory: Path, system_call: str, name: str, script: str) -> None:
    """Runs `script` in a forked child. `system_call` is delayed for the file `name`."""
    tracer = ["/usr/bin/strace", "-f", "-o", "trace", f"--trace={system_call}"]
    tracer += [f"--inject={system_call}:delay_enter=10s", f"--trace-path={directory / 'renamed'}"]
    prefix = f"""
import re
from pathlib import Path
def reuse_descriptor_during(action):
    writer.flush()
    os.rename({name!r}, "renamed")
    log_descriptor = os.open("log", os.O_WRONLY | os.O_CREAT)
    action()
    while not (match := re.search("{system_call}.([0-9]+)", Path("trace").read_text())):
        time.sleep(0.01)
    return os.dup2(log_descriptor, int(match[1]))
if {name != "stamps"}:
    writer = curlew.StampWriter("feed", max_file_size=216)
    append_event(1)
if os.fork() != 0:
    os._exit(0)
"""
    run_program(
        *tracer, sys.executable, "-Bc", PREAMBLE + prefix + script, cwd=directory, timeout=60
    )


@pytest.mark.parametrize(
    ("name", "event_ids"),
    [
        ("stamps", [1, 2]),
        ("feed.00000000", [1, 2]),
        pytest.param(
            "feed.00000001",
            [4, 5],
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="journal/bug-writer-uses-reused-descriptors.md",
            ),
        ),
    ],
)
def test_descriptor_reused_during_a_background_write_gets_no_event(
    tmp_path: Path, name: str, event_ids: list[int]
) -> None:
    script = f"""
for event_id in range(2, {event_ids[-1]}):
    append_event(event_id)
reuse_descriptor_during(lambda: append_event({event_ids[-1]}))
writer.flush()
os._exit(0)
"""
    run_with_delayed_call(tmp_path, "write", name, script)
    assert (tmp_path / "log").read_bytes() == b""
    assert merge_event_ids(tmp_path / "renamed") == (event_ids, False)


def test_descriptor_reused_during_a_background_sync_stays_open(tmp_path: Path) -> None:
    script = """
append_event(2)
descriptor = reuse_descriptor_during(lambda: append_event(3))
try:
    writer.close()
except OSError as error:
    os.write(descriptor, errno.errorcode[error.errno].encode())
"""
    run_with_delayed_call(tmp_path, "fsync", "feed.00000000", script)
    assert (tmp_path / "log").read_text() == "EBADF"


def test_writer_of_a_child_holds_no_descriptor_of_the_application(tmp_path: Path) -> None:
    script = """
lower_pipe = os.pipe2(os.O_NONBLOCK)
writer = curlew.StampWriter("feed")
higher_pipe = os.pipe2(os.O_NONBLOCK)
def close_write_ends():
    os.close(lower_pipe[1])
    os.close(higher_pipe[1])
start_pipe = os.pipe()
if os.fork() != 0:
    close_write_ends()
    os.write(start_pipe[1], b"x")
    os._exit(0)
os.read(start_pipe[0], 1)
append_event(2)
close_write_ends()
assert os.read(lower_pipe[0], 1) == os.read(higher_pipe[0], 1) == b""
if os.fork() != 0:
    os._exit(0)
append_event(3)
"""
    run_script(tmp_path, script)
    assert merge_event_ids(tmp_path / "feed") == ([2, 3], True)


def test_parent_does_not_check_its_descriptors_for_each_batch(tmp_path: Path) -> None:
    script = """
if os.fork() == 0:
    os._exit(0)
for event_id in range(2, 101):
    append_event(event_id)
    writer.flush()
"""
    command = ["/usr/bin/strace", "--trace=fcntl", sys.executable, "-Bc", PREAMBLE + script]
    result = run_program(*command, cwd=tmp_path, timeout=60)
    result.check_returncode()
    assert 0 < result.stderr.count("F_GETSIG") < 50
