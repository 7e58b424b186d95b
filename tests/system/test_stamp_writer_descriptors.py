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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-writer-uses-reused-descriptors.md"
)
def test_descriptor_reused_during_a_background_write_gets_no_event(tmp_path: Path) -> None:
    tracer = ["/usr/bin/strace", "-f", "-o", "trace", "--inject=write:delay_enter=10s"]
    tracer += [f"--trace-path={tmp_path / 'renamed'}"]
    script = """
from pathlib import Path
writer.flush()
os.rename("stamps", "renamed")
descriptor = next(number for number in range(3, 1024)
                  if Path(f"/proc/self/fd/{number}").resolve().name == "renamed")
def is_writing_event(task):
    return (task / "syscall").read_text().split()[1:4:2] == [hex(descriptor), hex(24)]
if os.fork() == 0:
    log_descriptor = os.open("log", os.O_WRONLY | os.O_CREAT)
    append_event(2)
    while not any(map(is_writing_event, Path("/proc/self/task").iterdir())):
        time.sleep(0.01)
    os.dup2(log_descriptor, descriptor)
    writer.flush()
os._exit(0)
"""
    run_program(*tracer, sys.executable, "-Bc", PREAMBLE + script, cwd=tmp_path, timeout=60)
    assert (tmp_path / "log").read_bytes() == b""
