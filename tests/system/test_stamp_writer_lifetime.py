"""The order of finalizers, exit handlers and fork handlers, beside other users of a writer."""

import signal
import subprocess
import sys
from pathlib import Path

import pytest
from programs import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_program, start_program, wait_until
from test_stamp_writer import PREAMBLE, merge_event_ids, run_script


@pytest.mark.parametrize("finalizer", ["Owner.__del__ = use_handles", "next(owner.generator)"])
def test_finalizer_in_a_garbage_cycle_has_open_handles(tmp_path: Path, finalizer: str) -> None:
    script = f"""
import gc
closed_handles = []
library = curlew._library.library
library.curlew_close = library.curlew_close_converter = closed_handles.append
def use_handles(owner):
    assert closed_handles == []
    owner.converter.convert_system_time(0)
    owner.writer.append_stamp(owner.clock.now(), 2)
class Owner:
    def generate_events(self):
        try:
            yield
        finally:
            use_handles(self)
owner = Owner()
owner.clock, owner.writer = curlew.Clock("."), curlew.StampWriter("feed")
owner.converter = curlew.SystemTimeConverter(owner.clock)
owner.generator = owner.generate_events()
{finalizer}
del owner
gc.collect()
assert len(closed_handles) == 2
os._exit(0)
"""
    run_script(tmp_path, script)
    assert merge_event_ids(tmp_path / "feed") == ([2], True)


@pytest.mark.parametrize("ending", ["ctypes.CDLL(None).exit(0)", "os.fork(); os._exit(0)"])
def test_exit_and_fork_wait_for_a_close_in_another_thread(tmp_path: Path, ending: str) -> None:
    script = f"""
import threading
writer.close()
writer = curlew.StampWriter("slow")
thread_ids = set(os.listdir("/proc/self/task")) - {{str(os.getpid())}}
append_event(2)
threading.Thread(target=writer.close).start()
# The close ends the writer's threads before it writes the last block.
while thread_ids.intersection(os.listdir("/proc/self/task")):
    time.sleep(0.01)
{ending}
"""
    tracer = ["/usr/bin/strace", "-f", "-P", tmp_path / "slow", "--inject=write:delay_enter=1s"]
    run_program(*tracer, sys.executable, "-Bc", PREAMBLE + script, cwd=tmp_path).check_returncode()
    assert merge_event_ids(tmp_path / "slow") == ([2], True)


def test_exit_in_a_signal_handler_does_not_wait_for_the_interrupted_close(tmp_path: Path) -> None:
    # The main thread's first write is the header, and its second is in close().
    tracer = ["/usr/bin/strace", "-P", tmp_path / "stamps", "--inject=write:signal=SIGTERM:when=2"]
    script = """
import signal
libc = ctypes.CDLL(None)
libc.signal(signal.SIGTERM, libc.exit)
signal.alarm(60)
writer.close()
"""
    result = run_program(*tracer, sys.executable, "-Bc", PREAMBLE + script, cwd=tmp_path)
    assert result.returncode == signal.SIGTERM


def test_exit_writes_the_events_of_an_earlier_exit_handler(tmp_path: Path) -> None:
    script = f"""
import ctypes, sys, time
sys.path.insert(0, {str(SOURCE_DIRECTORY / "python")!r})
import curlew
@ctypes.CFUNCTYPE(None)
def append_events():
    for event_id in (1, 2, 3):
        time.sleep(0.003)
        writer.append_stamp(None, event_id)
libc = ctypes.CDLL(None)
libc.on_exit(append_events, None)
writer = curlew.StampWriter("stamps")
libc.exit(0)
"""
    run_program(sys.executable, "-Bc", script, cwd=tmp_path).check_returncode()
    assert merge_event_ids(tmp_path / "stamps")[0] == [1, 2, 3]


@pytest.mark.parametrize("names", [("healthy", "slow"), ("slow", "healthy")], ids="-".join)
@pytest.mark.parametrize("system_call", ["write", "fsync"])
def test_fork_that_waits_for_a_stalled_disk_does_not_stop_other_writers(
    tmp_path: Path, names: tuple[str, str], system_call: str
) -> None:
    # The stall lasts until the test kills the tracer.
    tracer = ["/usr/bin/strace", "-f", "-o", "trace", f"--inject={system_call}:delay_enter=600s"]
    tracer += [f"--trace-path={tmp_path / 'slow.00000001.open'}"]
    script = f"""
import threading
sizes = {{"healthy": 0, "slow": 168}}
writers = {{name: curlew.StampWriter(name, max_file_size=sizes[name]) for name in {names}}}
for event_id in range(3):
    writers["slow"].append_stamp(curlew.Stamp(1, 0, 2), event_id)
writer = writers["healthy"]
def append_events():
    for event_id in range(10):
        time.sleep(0.1)
        append_event(event_id)
threading.Thread(target=append_events).start()
ctypes.CDLL(None).fork()  # Unlike os.fork(), it releases the GIL.
os._exit(0)
"""
    path = tmp_path / "healthy"
    with start_program(*tracer, sys.executable, "-Bc", PREAMBLE + script, cwd=tmp_path):
        wait_until(lambda: merge_event_ids(path)[0] == list(range(10)), "the timed flush")


def test_fork_that_waits_for_a_sync_does_not_stop_the_same_writer(tmp_path: Path) -> None:
    # The stall lasts until the test kills the tracer.
    tracer = ["/usr/bin/strace", "-f", "-o", "trace", "--inject=fsync:delay_enter=600s"]
    tracer += [f"--trace-path={tmp_path / 'feed.00000000.open'}"]
    script = """
import threading
writer = curlew.StampWriter("feed", max_file_age_ns=10**9)
append_event(1)
while not os.path.exists("feed.00000001.open"):
    time.sleep(0.01)
def append_events():
    for event_id in range(10):
        time.sleep(0.1)
        append_event(event_id)
threading.Thread(target=append_events).start()
ctypes.CDLL(None).fork()  # Unlike os.fork(), it releases the GIL.
os._exit(0)
"""
    with start_program(*tracer, sys.executable, "-Bc", PREAMBLE + script, cwd=tmp_path):
        wait_until(
            lambda: merge_event_ids(*tmp_path.glob("feed.*[1-9].open"))[0] == list(range(10)),
            "the timed flush",
        )


def test_exit_ends_while_another_thread_is_inside_fork(tmp_path: Path) -> None:
    script = f"""
import ctypes, signal, sys, threading, time
sys.path.insert(0, {str(SOURCE_DIRECTORY / "python")!r})
import curlew
is_forking = threading.Event()
# Both handlers run after those of the library, which the first writer registers.
@ctypes.CFUNCTYPE(None)
def delay_fork():
    writer.append_stamp(None, 2)
    is_forking.set()
    time.sleep(1)
@ctypes.CFUNCTYPE(None)
def start_fork():
    threading.Thread(target=libc.fork).start()
    is_forking.wait()
libc = ctypes.CDLL(None)
libc.__register_atfork(delay_fork, None, libc._exit, None)
libc.on_exit(start_fork, None)
writer = curlew.StampWriter("stamps")
writer.append_stamp(None, 1)
signal.alarm(60)
libc.exit(0)
"""
    run_program(sys.executable, "-Bc", script, cwd=tmp_path).check_returncode()
    assert merge_event_ids(tmp_path / "stamps")[0] == [1, 2]


@pytest.mark.parametrize(
    "call",
    [
        "writer.flush()",
        "curlew._stamp_writer.flush_writers()",
        "append_event(2)",
        "os.fork() or os._exit(0)",
    ],
)
def test_exit_in_a_signal_handler_follows_the_interrupted_write(tmp_path: Path, call: str) -> None:
    # Only the main thread is traced, and its first write is the header.
    tracer = ["/usr/bin/strace", "-P", tmp_path / "feed", "--inject=write:signal=SIGTERM:when=2"]
    script = f"""
import signal
writer = curlew.StampWriter("feed", buffer_event_count=1)
libc = ctypes.CDLL(None)
libc.signal(signal.SIGTERM, libc.exit)
signal.alarm(60)
def append_event(event_id):
    writer.append_stamp(None, event_id)
    print(event_id, flush=True)
while True:
    append_event(1)
    {call}
"""
    result = run_program(*tracer, sys.executable, "-Bc", PREAMBLE + script, cwd=tmp_path)
    assert result.returncode == signal.SIGTERM
    assert merge_event_ids(tmp_path / "feed")[0] == list(map(int, result.stdout.split()))


@pytest.mark.parametrize(
    ("ending", "is_complete"),
    [("writer.close()", True), ("del writer", True), ("pass", True), ("os._exit(0)", False)],
)
def test_earlier_python_exit_handler_can_append(
    tmp_path: Path, ending: str, is_complete: bool
) -> None:
    script = f"""
import atexit
@atexit.register
def drain_queue():
    global writer
    assert os.path.getsize("stamps") > 128  # The header's size.
    append_event(3)
    writer.flush()
    {ending}
{PREAMBLE}
atexit.register(append_event, 2)
"""
    result = run_program(sys.executable, "-SBc", script, cwd=tmp_path)
    assert (result.returncode, result.stderr) == (0, "")
    assert merge_event_ids(tmp_path / "stamps") == ([1, 2, 3], is_complete)


def test_close_in_del_does_not_wait_for_a_daemon_thread(tmp_path: Path) -> None:
    script = """
import _thread, atexit
@atexit.register
def acquire_lock_in_daemon_thread():
    writer.close()
    curlew._stamp_writer.writer_handles.clear()
    lock = writer._lock.get_lock()
    _thread.start_new_thread(lock.acquire, ())
    while lock.acquire(blocking=False):
        lock.release()
        time.sleep(0.01)
class Recorder:
    def __del__(self):
        writer.close()
        os.write(1, b"closed")
recorder = Recorder()
"""
    result = run_program(sys.executable, "-Bc", script + PREAMBLE, cwd=tmp_path, timeout=60)
    assert (result.returncode, result.stdout, result.stderr) == (0, "closed", "")


def compile_program(directory: Path, source: str) -> Path:
    library_directory = BUILD_DIRECTORY.resolve() / "lib"
    command = ["c++", "-std=c++20", f"-I{SOURCE_DIRECTORY}/include", "-xc++", "-", "-lcurlew"]
    command += [f"-L{library_directory}", f"-Wl,-rpath,{library_directory}"]
    subprocess.run(command, input=source, text=True, cwd=directory, check=True)
    return directory / "a.out"


def test_process_ends_once_its_last_thread_has_closed_the_writers(tmp_path: Path) -> None:
    source = """
#include <curlew/stamp_writer.h>
#include <thread>
curlew::StampWriter writer, idle_writer;
int main() {
  if (writer.create_file("stamps") || idle_writer.create_file("idle")) return 1;
  std::thread([] {
    std::this_thread::sleep_for(std::chrono::milliseconds{200});
    writer.append_stamp(std::nullopt, 1);
    writer.append_stamp(std::nullopt, 2);
    if (writer.close_file() || idle_writer.close_file()) std::abort();
  }).detach();
  pthread_exit(nullptr);
}
"""
    run_program(compile_program(tmp_path, source), cwd=tmp_path, timeout=60).check_returncode()
    assert merge_event_ids(tmp_path / "stamps") == ([1, 2], True)


def test_writer_without_a_thread_leaves_no_file(tmp_path: Path) -> None:
    source = """
#include <curlew/curlew.h>
#include <cerrno>
extern "C" int pthread_create() { return EAGAIN; }
int main() {
  curlew_stamp_file* file;
  return curlew_create_stamp_file("stamps", &file) != EAGAIN;
}
"""
    run_program(compile_program(tmp_path, source), cwd=tmp_path, timeout=60).check_returncode()
    assert not (tmp_path / "stamps").exists()
