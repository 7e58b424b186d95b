"""The stamp writer in processes that are killed, exit without closing it, or fork."""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from namespaces import requires_mount_namespace
from programs import SOURCE_DIRECTORY, run_program, start_program, wait_until

PREAMBLE = f"""
import ctypes, errno, os, sys, time
sys.path.insert(0, {str(SOURCE_DIRECTORY / "python")!r})
import curlew
writer = curlew.StampWriter("stamps")
def append_event(event_id): writer.append_stamp(curlew.Stamp(event_id, 0, 1000), event_id)
append_event(1)
"""

EXPECT_CLOSE_ERROR = """
def expect_close_error(error_number):
    try:
        writer.close()
    except OSError as error:
        assert error.errno == error_number
    else:
        raise AssertionError("close() succeeded")
"""


def merge_event_ids(*arguments: Path | str) -> tuple[list[int], bool]:
    """Returns the identifiers, and whether the files are complete."""
    result = run_program("curlewctl", "merge", *arguments)
    event_ids = [int(row.split(",")[3]) for row in result.stdout.splitlines()[1:]]
    return event_ids, result.returncode == 0


def run_script(directory: Path, script: str) -> None:
    result = run_program(sys.executable, "-B", "-c", PREAMBLE + script, cwd=directory, timeout=60)
    assert (result.returncode, result.stderr) == (0, "")


@requires_mount_namespace
@pytest.mark.parametrize(
    "mount_options", ["-t tmpfs", "-t overlay -o lowerdir=lower,upperdir=upper,workdir=work"]
)
def test_file_is_locked_until_its_writer_ends(tmp_path: Path, mount_options: str) -> None:
    script = """
import fcntl, select, signal, struct
def is_locked(name="stamps"):
    with open(name) as file:
        request = struct.pack("hhqqi4x", fcntl.F_RDLCK, 0, 2**62, 1, 0)
        return fcntl.fcntl(file, fcntl.F_OFD_GETLK, request)[0] != fcntl.F_UNLCK
assert is_locked()
assert is_locked()  # The close of that other descriptor has not released it.
writer.close()
assert not is_locked()
writer = curlew.StampWriter("killed")
parent = os.pidfd_open(os.getpid())
if os.fork():
    os.kill(os.getpid(), signal.SIGKILL)
select.select([parent], [], [])  # The kernel has then closed the parent's descriptors.
print("locked" if is_locked("killed") else "unlocked", flush=True)
os._exit(0)
"""
    # The upper directory of an overlay cannot be on an overlay, as tmp_path may be.
    setup = (
        f"mount -t tmpfs none {tmp_path}; cd {tmp_path}; mkdir lower upper work output; "
        f'mount {mount_options} none output; cd output; exec "$@"'
    )
    result = run_program(
        *("/usr/bin/unshare", "--mount", "sh", "-ec", setup, "sh"),
        *(sys.executable, "-B", "-c", PREAMBLE + script),
    )
    assert (result.stdout, result.stderr) == ("unlocked\n", "")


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
        ("append_event(2); os.fork(); os._exit(0)", False),
    ],
    ids=["exit without close", "parent continues", "_exit after fork"],
)
def test_each_event_is_written_once(tmp_path: Path, script: str, is_complete: bool) -> None:
    run_script(tmp_path, script)
    assert merge_event_ids(tmp_path / "stamps") == ([1, 2], is_complete)


def test_close_syncs_the_directory_of_the_file_after_chdir(tmp_path: Path) -> None:
    tracer = ["/usr/bin/strace", "--follow-forks", "--decode-fds", "--trace=fsync"]
    script = PREAMBLE + "os.chdir('/'); writer.close()"
    result = run_program(*tracer, sys.executable, "-B", "-c", script, cwd=tmp_path, timeout=60)
    synced_paths = re.findall(r"fsync\(\d+<(.*?)>", result.stderr)
    assert set(synced_paths) == {str(tmp_path / "stamps"), str(tmp_path)}


def test_python_options_reach_the_writer(tmp_path: Path) -> None:
    script = """
options = {"max_file_size": 168, "buffer_event_count": 1}
with curlew.StampWriter("part.bin", **options) as writer:
    os.chdir("/")
    for event_id in range(1, 6):
        append_event(event_id)
"""
    run_script(tmp_path, script)
    paths = list(tmp_path.glob("part.*.bin"))
    assert len(paths) == 5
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


# Runs `action` each time that a C function of the library returns, as a signal handler would.
INTERRUPTION = """
import signal
def interrupt_call(name, action):
    signal.signal(signal.SIGUSR1, lambda *_: action())
    getattr(curlew._library.library, name).errcheck = (
        lambda result, *_: (signal.raise_signal(signal.SIGUSR1), result)[1]
    )
"""


def test_signal_handler_can_close_the_writer_during_an_append(tmp_path: Path) -> None:
    script = """
interrupt_call("curlew_append_stamp", lambda: (writer.flush(), writer.close(), os._exit(0)))
append_event(2)
"""
    run_script(tmp_path, INTERRUPTION + script)
    assert merge_event_ids(tmp_path / "stamps") == ([1, 2], True)


@pytest.mark.parametrize(
    ("function_name", "call"),
    [
        ("curlew_append_stamp", "append_event(2)"),
        ("curlew_convert_system_time", "converter.convert_system_time(0)"),
    ],
)
def test_child_does_not_wait_for_a_lock_that_another_thread_held_at_the_fork(
    tmp_path: Path, function_name: str, call: str
) -> None:
    script = f"""
import signal, threading, warnings
warnings.simplefilter("ignore", DeprecationWarning)
converter = curlew.SystemTimeConverter(curlew.Clock("."))
is_in_call = threading.Event()
def delay_first_return(result, *_):
    if not is_in_call.is_set():
        is_in_call.set()
        time.sleep(0.5)
    return result
curlew._library.library.{function_name}.errcheck = delay_first_return
threading.Thread(target=lambda: {call}).start()
is_in_call.wait()
if os.fork() == 0:
    signal.alarm(30)
    try:
        {call}
    except OSError as error:
        os._exit(error.errno != errno.EBUSY)
    os._exit({function_name == "curlew_append_stamp"})
sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""
    run_script(tmp_path, script)


def test_close_waits_for_an_appending_thread(tmp_path: Path) -> None:
    script = """
import threading
is_in_call = threading.Event()
curlew._library.library.curlew_append_stamp.errcheck = (
    lambda result, *_: (is_in_call.set(), time.sleep(0.5), result)[2]
)
threading.Thread(target=append_event, args=[2]).start()
is_in_call.wait()
writer.close()
os._exit(0)
"""
    run_script(tmp_path, script)
    assert merge_event_ids(tmp_path / "stamps") == ([1, 2], True)


def test_copies_keep_their_handles_open(tmp_path: Path) -> None:
    script = """
import copy
closed_handles = []
library = curlew._library.library
library.curlew_close = library.curlew_close_converter = closed_handles.append
clock = copy.copy(curlew.Clock("."))
converter = copy.copy(curlew.SystemTimeConverter(clock))
writer = copy.copy(writer)
append_event(2)
assert closed_handles == []
del clock, converter
assert len(closed_handles) == 2
"""
    run_script(tmp_path, script)
    assert merge_event_ids(tmp_path / "stamps") == ([1, 2], True)


@pytest.mark.parametrize(
    "call",
    [
        "writer.append_stamp(curlew.Stamp(2**64 + 5, 0, 1000), 5)",
        "curlew.StampWriter('a\\0b')",
        "writer.append_event(curlew.Clock('.'), 5, 2**64)",
        "writer.set_watermark_delay(2**64)",
    ],
)
def test_value_that_c_would_truncate_is_refused(tmp_path: Path, call: str) -> None:
    run_script(
        tmp_path, f"try:\n    {call}\nexcept ValueError:\n    sys.exit()\nsys.exit('no error')"
    )
    assert merge_event_ids(*tmp_path.iterdir()) == ([1], True)


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two processors")
def test_thread_leaves_the_processor_of_a_pinned_process_1(tmp_path: Path) -> None:
    container = ["/usr/bin/unshare", "--user", "--map-root-user", "--pid", "--fork"]
    if run_program(*container, "/bin/true").returncode != 0:
        pytest.skip("needs a PID namespace")
    script = """
processor = min(os.sched_getaffinity(0))
os.sched_setaffinity(0, {processor})
writer.close()
writer = curlew.StampWriter("pinned")
import glob
lines = [line for path in glob.glob("/proc/self/task/*/status") for line in open(path)]
assert len({line for line in lines if line.startswith("Cpus_allowed_list")}) == 2
"""
    result = run_program(*container, sys.executable, "-B", "-c", PREAMBLE + script, cwd=tmp_path)
    assert (result.returncode, result.stderr) == (0, "")


def test_exit_waits_for_the_sync_of_a_rotated_file(tmp_path: Path) -> None:
    tracer = [
        "/usr/bin/strace",
        "--follow-forks",
        "--decode-fds",
        "--trace=fsync",
        "--inject=fsync:delay_enter=300000",
    ]
    script = """
rotating_writer = curlew.StampWriter("part", max_file_size=168)
rotating_writer.append_stamp(None, 1)
rotating_writer.append_stamp(None, 2)
ctypes.CDLL(None).exit(0)
"""
    result = run_program(
        *tracer, sys.executable, "-B", "-c", PREAMBLE + script, cwd=tmp_path, timeout=60
    )
    assert str(tmp_path) in re.findall(r"fsync\(\d+<(.*?)>", result.stderr)
    assert (tmp_path / "part.00000000").exists()
