"""The stamp writer with a failing or stalled disk, and at the end of its process."""

import os
import re
import sys
from pathlib import Path

import pytest
from programs import SOURCE_DIRECTORY, run_program
from test_stamp_writer import PREAMBLE, merge_event_ids, run_script
from test_stamp_writer_lifetime import compile_program

# Defines a function that prints the error number of close(), after a write has failed.
CLOSE_AFTER_FAILURE = f"""
import atexit, gc, resource, sys
sys.path.insert(0, {str(SOURCE_DIRECTORY / "python")!r})
import curlew
def create_failing_writer():
    writer = curlew.StampWriter("feed")
    resource.setrlimit(resource.RLIMIT_FSIZE, (130, 130))
    writer.append_stamp(None, 1)
    return writer
def close_writer(writer):
    try:
        writer.close()
    except OSError as error:
        print(error.strerror)
    writer.close()
"""

CLOSE_IN_EXIT_HANDLER = """
atexit.register(lambda: close_writer(writer))
writer = create_failing_writer()
"""

CLOSE_IN_GARBAGE_CYCLE = """
class Owner:
    def __del__(self):
        close_writer(self.writer)
owner = Owner()
owner.cycle, owner.writer = owner, create_failing_writer()
del owner
gc.collect()
"""


@pytest.mark.parametrize(
    "script", [CLOSE_IN_EXIT_HANDLER, CLOSE_IN_GARBAGE_CYCLE], ids=["atexit", "__del__"]
)
def test_close_raises_the_error_of_the_finalizer(tmp_path: Path, script: str) -> None:
    result = run_program(sys.executable, "-B", "-c", CLOSE_AFTER_FAILURE + script, cwd=tmp_path)
    assert (result.stdout, result.stderr) == ("File too large\n", "")


def test_multiprocessing_worker_waits_for_the_sync_of_a_rotated_file(tmp_path: Path) -> None:
    tracer = ["/usr/bin/strace", "-f", "-y", "--trace=fsync", "--inject=fsync:delay_enter=300000"]
    script = """
import multiprocessing
def write_event():
    global rotating_writer
    rotating_writer = curlew.StampWriter("output/part", max_file_size=168)
    rotating_writer.append_stamp(None, 1)
os.mkdir("output")
worker = multiprocessing.get_context("fork").Process(target=write_event)
worker.start()
worker.join()
"""
    result = run_program(*tracer, sys.executable, "-B", "-c", PREAMBLE + script, cwd=tmp_path)
    assert str(tmp_path / "output") in re.findall(r"fsync\(\d+<(.*?)>", result.stderr)


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two processors")
def test_sync_thread_does_not_inherit_the_scheduling_of_its_creator(tmp_path: Path) -> None:
    tracer = ["/usr/bin/strace", "-f", "-o", "trace", "--inject=fsync:delay_enter=300000"]
    # The name is too long for an extended attribute, so the creator starts to sync ".NAME.next".
    script = """
writer.close()
os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
writer = curlew.StampWriter("a" * 245, max_file_size=168)
for thread_id in set(map(int, os.listdir("/proc/self/task"))) - {os.getpid()}:
    try:
        assert os.sched_getaffinity(thread_id).isdisjoint(os.sched_getaffinity(0))
        assert os.sched_getscheduler(thread_id) == os.SCHED_OTHER
    except ProcessLookupError:
        pass
"""
    result = run_program(*tracer, sys.executable, "-B", "-c", PREAMBLE + script, cwd=tmp_path)
    assert (result.returncode, result.stderr) == (0, "")


@pytest.mark.parametrize(
    ("name", "system_call", "stalled_path"),
    [
        ("feed", "setxattr", None),
        ("feed", "openat", "feed.00000000"),
        ("a" * 245, "pwrite64", f".{'a' * 245}.next"),
    ],
    ids=["attribute", "creation", "number file"],
)
def test_stalled_writer_does_not_reuse_an_archived_number(
    tmp_path: Path, name: str, system_call: str, stalled_path: str | None
) -> None:
    # The tracer delays the child's first such call, until the parent kills the tracer.
    options = [f"--trace={system_call}", f"--inject={system_call}:delay_enter=600s:when=1"]
    if stalled_path:
        options += ["--trace-path", str(tmp_path / stalled_path)]
    child_script = f"""
writer = curlew.StampWriter({name!r}, max_file_size=168)
append_event(5)
append_event(6)
writer.close()
"""
    child_script = PREAMBLE.replace('"stamps"', '"child"') + child_script
    script = f"""
import glob, pathlib, subprocess
def archive_files():
    for path in glob.glob({name!r} + ".*"):
        if os.path.getsize(path) == 168:
            os.replace(path, "archive/" + path)
os.mkdir("archive")
pathlib.Path("trace").touch()
command = ["/usr/bin/strace", "-o", "trace", *{options!r}, sys.executable, "-Bc", {child_script!r}]
tracer = subprocess.Popen(command, stdout=subprocess.PIPE)
try:
    while {system_call!r} not in pathlib.Path("trace").read_text():
        time.sleep(0.01)
    with curlew.StampWriter({name!r}, max_file_size=168) as writer:
        for event_id in (2, 3, 4):
            append_event(event_id)
    archive_files()
finally:
    tracer.kill()
tracer.communicate()
archive_files()
"""
    run_script(tmp_path, script)
    assert merge_event_ids(*(tmp_path / "archive").iterdir()) == ([2, 3, 4, 5, 6], True)


def test_merge_warns_if_the_writer_could_not_create_its_next_file(tmp_path: Path) -> None:
    script = """
import resource
writer = curlew.StampWriter("feed", max_file_size=168)
append_event(2)
writer.flush()
resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))
append_event(3)
try:
    writer.close()
except OSError as error:
    sys.exit(error.errno != errno.EMFILE)
sys.exit("close() succeeded")
"""
    run_script(tmp_path, script)
    result = run_program("curlewctl", "merge", *tmp_path.glob("feed.*"))
    assert "the writer was still running after this file" in result.stderr


@pytest.mark.parametrize("max_file_size", [0, 1000])
def test_files_with_colliding_identifiers_are_not_copies(
    tmp_path: Path, max_file_size: int
) -> None:
    script = f"""
for event_id in (2, 3):
    with curlew.StampWriter(f"feed{{event_id}}", max_file_size={max_file_size}) as writer:
        append_event(event_id)
"""
    run_script(tmp_path, script)
    first_path, second_path = sorted(tmp_path.glob("feed*"))
    second_path.write_bytes(second_path.read_bytes()[:-24] + first_path.read_bytes()[-24:])
    assert merge_event_ids(first_path, second_path) == ([2, 3], True)
    if max_file_size == 0:
        assert "from 2 sources" in run_program("curlewctl", "merge", first_path, second_path).stderr


def test_refused_events_are_counted_in_the_file_of_the_next_event(tmp_path: Path) -> None:
    script = """
import contextlib, itertools
writer = curlew.StampWriter("feed", max_file_size=192, buffer_event_count=5, refuses_when_full=True)
accepted_count = 0
for event_id in itertools.count():
    with contextlib.suppress(OSError):
        writer.append_stamp(None, event_id)
        accepted_count += 1
        if 30 <= accepted_count <= event_id:
            break
with contextlib.suppress(OSError):
    writer.close()
"""
    run_script(tmp_path, script)
    event_count = 0
    for path in sorted(tmp_path.glob("feed.*")):
        data = path.read_bytes()
        event_count += int.from_bytes(data[32:40], "little") + int.from_bytes(data[-8:], "little")
        last_event_id = int.from_bytes(data[-32:-24], "little")
        assert event_count == last_event_id + 1
    assert event_count > 30


def test_one_header_update_covers_the_gaps_of_several_writes(tmp_path: Path) -> None:
    source = """
#include <curlew/stamp_writer.h>
int main() {
  curlew::StampWriter writer;
  if (writer.create_file("feed", {.buffer_event_count = 1 << 19, .refuses_when_full = 1})) return 1;
  for (long event_id = 0, accepted_count = 0; accepted_count < 1 << 21; ++event_id) {
    accepted_count += !writer.append_stamp(std::nullopt, event_id);
  }
  (void)writer.close_file();
}
"""
    tracer = ["/usr/bin/strace", "-f", "--trace=write,pwrite64", "--inject=write:delay_enter=20ms"]
    result = run_program(*tracer, compile_program(tmp_path, source), cwd=tmp_path)
    assert result.returncode == 0
    # The events fill the buffer 4 times, and need at least 32 writes.
    assert result.stderr.count("pwrite64(") <= 16
