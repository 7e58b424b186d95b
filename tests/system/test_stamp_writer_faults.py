"""The stamp writer with a failing or stalled disk, and at the end of its process."""

import os
import struct
import subprocess
import sys
from pathlib import Path

import pytest
from namespaces import requires_mount_namespace
from programs import SOURCE_DIRECTORY, run_program, start_program
from record_stamp_files import encode_stamps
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


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two processors")
def test_sync_thread_does_not_inherit_the_scheduling_of_its_creator(tmp_path: Path) -> None:
    tracer = ["/usr/bin/strace", "-f", "-o", "trace", "--inject=fsync:delay_enter=300000"]
    script = """
writer.close()
os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
writer = curlew.StampWriter("feed", max_file_size=168)
append_event(1)
append_event(2)
writer.flush()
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
        ("feed", "fsetxattr", None),
        ("feed", "openat", "feed.00000000.open"),
        ("a" * 240, "pwrite64", f".{'a' * 240}.next"),
    ],
    ids=["attribute", "creation", "number file"],
)
def test_stalled_writer_does_not_reuse_an_archived_number(
    tmp_path: Path, name: str, system_call: str, stalled_path: str | None
) -> None:
    # The tracer delays the child's first such call, until the parent kills the tracer.
    options = [f"--trace={system_call}", f"--inject={system_call}:delay_enter=600s:when=1"]
    if stalled_path:
        options += ["--trace-path", str(tmp_path / stalled_path), "--trace-path", stalled_path]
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
        if not path.endswith(".open"):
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


@pytest.mark.parametrize("file_number", [None, 0])
def test_files_of_version_2_with_colliding_identifiers_are_not_copies(
    tmp_path: Path, file_number: int | None
) -> None:
    suffix = "" if file_number is None else ".00000000"
    paths = [tmp_path / f"feed{event_id}{suffix}" for event_id in (2, 3)]
    for event_id, path in enumerate(paths, 2):
        path.write_bytes(encode_stamps([event_id], writer_id=7, file_number=file_number))
    assert merge_event_ids(*paths) == ([2, 3], True)
    if file_number is None:
        assert "from 2 sources" in run_program("curlewctl", "merge", *paths).stderr


# Prints the number of confirmed events after each flush, and the error that ends the appends.
APPEND_UNDER_LOAD = """
#include <curlew/stamp_writer.h>
#include <cstdio>
#include <random>
int main(int, char** arguments) {
  std::mt19937_64 random(std::stoi(arguments[1]));
  curlew::StampWriter writer;
  std::error_code error = writer.create_file(arguments[2], {.max_file_size = 200'000});
  for (long count = 0, time_ns = 10; !error;) {
    for (long end = count + random() % 20'000; count < end; ++count) {
      time_ns += random() % 1000;
      writer.append_stamp(curlew::Stamp{time_ns, time_ns - 5, time_ns + 5}, count);
    }
    if (!(error = writer.flush_file())) std::printf("%ld\\n", count), std::fflush(stdout);
  }
  std::fputs(writer.close_file().message().c_str(), stderr);
}
"""


def check_confirmed_events(directory: Path, confirmed_count: int) -> None:
    event_ids, is_complete = merge_event_ids(*directory.glob("*.stamps"))
    assert len(event_ids) >= confirmed_count > 0
    assert event_ids == list(range(len(event_ids)))
    finished_paths = list(directory.glob("*[0-9].stamps"))
    assert not finished_paths or merge_event_ids("--accept-missing-files", *finished_paths)[1]
    assert not is_complete or not list(directory.glob("*.open.stamps"))


def test_kill_under_load_loses_no_confirmed_event(tmp_path: Path) -> None:
    program = compile_program(tmp_path, APPEND_UNDER_LOAD)
    for seed in range(6):
        directory = tmp_path / str(seed)
        directory.mkdir()
        with start_program(
            program, seed, directory / "feed.stamps", stdout=subprocess.PIPE
        ) as process:
            lines = [process.stdout.readline() for _ in range(1 + 5 * seed)]
            process.kill()
            lines += process.stdout.readlines()
        check_confirmed_events(directory, int(lines[-1]))


@requires_mount_namespace
@pytest.mark.parametrize("disk_size_kib", [100, 500])
def test_full_disk_under_load_loses_no_confirmed_event(tmp_path: Path, disk_size_kib: int) -> None:
    compile_program(tmp_path, APPEND_UNDER_LOAD)
    script = f"mkdir disk; mount -t tmpfs -o size={disk_size_kib}k tmpfs disk;"
    script += "./a.out 1 disk/feed.stamps; cp -r disk copy"
    result = run_program("/usr/bin/unshare", "--mount", "sh", "-ec", script, cwd=tmp_path)
    assert (result.returncode, result.stderr) == (0, "No space left on device")
    check_confirmed_events(tmp_path / "copy", int(result.stdout.split()[-1]))


def read_synced_bytes(path: Path) -> bytes:
    """Returns the bytes that the file's name or its last block header declares durable."""
    contents = path.read_bytes()
    if ".open" not in path.name:
        return contents
    offset, synced_size = 128, 0
    while offset + 112 <= len(contents):
        payload_size, synced_size = struct.unpack_from("<12xI56xQ", contents, offset)
        offset += 112 + payload_size
    return contents[:synced_size]


@requires_mount_namespace
@pytest.mark.skipif(not os.path.exists("/dev/loop-control"), reason="there is no loop device")
@pytest.mark.parametrize(("seed", "data_mode"), [(1, "ordered"), (2, "writeback")])
def test_power_loss_on_ext4_under_load_loses_no_confirmed_event(
    tmp_path: Path, seed: int, data_mode: str
) -> None:
    """A copy of a mounted file system's image lacks the writes that are only in the page cache."""
    compile_program(tmp_path, APPEND_UNDER_LOAD)
    script = f"""
        mkdir disk; truncate -s 128m image; mkfs.ext4 -q -b 4096 -E lazy_itable_init=0 image
        mount -o loop,commit=600,data={data_mode} image disk
        ./a.out {seed} disk/feed.stamps | head -n 80 >/dev/null
        cp image cut-image; cp -r disk before; umount disk
        mount -o loop cut-image disk; cp -r disk after; rm image cut-image"""
    result = run_program("/usr/bin/unshare", "--mount", "sh", "-ec", script, cwd=tmp_path)
    assert result.returncode == 0, result.stderr
    recovered_paths = sorted((tmp_path / "after").glob("*.stamps"))
    recovered_contents = {path.name.split(".")[1]: path.read_bytes() for path in recovered_paths}
    for path in (tmp_path / "before").glob("*.stamps"):
        contents = recovered_contents.get(path.name.split(".")[1], b"")
        assert contents.startswith(read_synced_bytes(path)), path.name
    finished_paths = [path for path in recovered_paths if ".open" not in path.name]
    finished_ids, is_complete = merge_event_ids("--accept-missing-files", *finished_paths)
    assert is_complete
    assert finished_ids == list(range(len(finished_ids)))
    assert merge_event_ids(*recovered_paths)[0][: len(finished_ids)] == finished_ids


# The failing thread becomes SCHED_IDLE on the caller's processor, so the flush that waits for its
# write preempts it before it can report the error.
FLUSH_DURING_FAILING_WRITE = """
#include <curlew/stamp_writer.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <atomic>
std::atomic<bool> is_disk_full, has_write_started;
cpu_set_t processors;
extern "C" ssize_t write(int descriptor, const void* data, size_t size) {
  if (!is_disk_full) return syscall(SYS_write, descriptor, data, size);
  const sched_param priority{};
  sched_setaffinity(0, sizeof processors, &processors);
  sched_setscheduler(0, SCHED_IDLE, &priority);
  has_write_started = true;
  usleep(20'000);
  errno = ENOSPC;
  return -1;
}
int main() {
  CPU_SET(sched_getcpu(), &processors);
  sched_setaffinity(0, sizeof processors, &processors);
  for (int index = 0; index < 5; ++index) {
    is_disk_full = has_write_started = false;
    curlew::StampWriter writer;
    if (writer.create_file(std::to_string(index))) return 2;
    is_disk_full = true;
    writer.append_stamp(curlew::Stamp{10, 5, 15}, 1);
    while (!has_write_started) usleep(1000);
    if (writer.flush_file() != std::errc::no_space_on_device) return 1;
  }
}
"""


def test_flush_does_not_confirm_the_events_of_a_failing_background_write(tmp_path: Path) -> None:
    program = compile_program(tmp_path, FLUSH_DURING_FAILING_WRITE)
    assert run_program(program, cwd=tmp_path).returncode == 0
