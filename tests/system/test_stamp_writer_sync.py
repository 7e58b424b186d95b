"""A successful close() implies a sync, whichever process has finished or continued the file."""

import re
import sys
from pathlib import Path

import pytest
from programs import run_program
from test_stamp_writer import PREAMBLE, merge_event_ids, run_script
from test_stamp_writer_lifetime import compile_program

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


def test_child_that_is_stopped_in_its_sync_does_not_delay_rotation(tmp_path: Path) -> None:
    """The parent's close must still wait for that sync, which may receive its write error."""
    source = """
#include <curlew/curlew.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <cassert>
#include <thread>
const pid_t parent_id = getpid();
extern "C" int fsync(int) {
  if (getpid() == parent_id) return 0;
  [[maybe_unused]] static const int result = raise(SIGSTOP);
  errno = EIO;
  return -1;
}
int main() {
  const curlew_stamp_file_options options{.max_file_size = 216};
  curlew_stamp_file* file;
  assert(curlew_create_stamp_writer("feed", &options, &file) == 0);
  const pid_t child_id = fork();
  if (child_id == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    _exit(curlew_close_stamp_file(file));
  }
  waitpid(child_id, nullptr, WUNTRACED);
  for (int event_id = 1; event_id <= 20; ++event_id) curlew_append_stamp(file, nullptr, event_id);
  const int flush_error_number = curlew_prepare_exit(file);
  const std::jthread thread([=] { usleep(200'000); kill(child_id, SIGCONT); });
  return curlew_close_stamp_file(file) == EIO && flush_error_number == 0 ? 0 : 2;
}
"""
    run_program(compile_program(tmp_path, source), cwd=tmp_path, timeout=60).check_returncode()
    assert merge_event_ids(*tmp_path.glob("feed.*")) == (list(range(1, 21)), True)


def test_child_gets_an_error_if_its_parent_has_buffered_an_event(tmp_path: Path) -> None:
    script = """
for index in range(10):
    writer = curlew.StampWriter(f"feed{index}")
    read_descriptor, write_descriptor = os.pipe()
    if os.fork() == 0:
        os.read(read_descriptor, 1)
        start_time = time.monotonic()
        try:
            append_event(3)
        except OSError as error:
            os._exit(error.errno)
        # The child waits 1 s for the parent's write, which a stalled machine can exceed.
        os._exit(errno.EBUSY if time.monotonic() - start_time >= 1 else 0)
    append_event(2)
    os.write(write_descriptor, b"x")
    assert os.waitstatus_to_exitcode(os.wait()[1]) == errno.EBUSY
os._exit(0)
"""
    run_script(tmp_path, script)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-power-loss-cuts-rotated-file.md"
)
def test_rotated_file_is_synced_before_its_successor_has_an_event(tmp_path: Path) -> None:
    source = """
#include <curlew/curlew.h>
#include <unistd.h>
#include <atomic>
std::atomic<bool> has_synced = false;
extern "C" int fsync(int) { sleep(30); has_synced = true; return 0; }
int main() {
  const curlew_stamp_file_options options{.max_file_size = 216};
  curlew_stamp_file* file;
  curlew_create_stamp_writer("feed", &options, &file);
  for (int event_id = 1; event_id <= 4; ++event_id) curlew_append_stamp(file, nullptr, event_id);
  _exit(curlew_flush_stamp_file(file) == 0 && !has_synced);
}
"""
    assert run_program(compile_program(tmp_path, source), cwd=tmp_path).returncode == 0


def test_child_does_not_wait_for_the_write_of_a_parent_that_has_ended(tmp_path: Path) -> None:
    script = """
import contextlib, select
writers = [curlew.StampWriter(f"feed{index}") for index in range(4)]
parent_descriptor = os.pidfd_open(os.getpid())
if os.fork() == 0:
    select.select([parent_descriptor], [], [])
for writer in writers:
    with contextlib.suppress(OSError):  # EBUSY if the parent has written its event.
        append_event(2)
os.write(1, b"x")
os._exit(0)
"""
    tracer = ["/usr/bin/strace", "-f", "--trace=/nanosleep"]
    result = run_program(*tracer, sys.executable, "-Bc", PREAMBLE + script, cwd=tmp_path)
    assert result.stdout == "xx"
    assert "tv_nsec=1000000}" not in result.stderr  # ForkArbiter::kPollInterval.
