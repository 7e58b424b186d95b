"""Only the entry of curlew_flush_stamp_file() is a cancellation point of pthread_cancel()."""

from pathlib import Path

import pytest
from programs import run_program
from test_library import runtime_directory  # noqa: F401
from test_stamp_writer import merge_event_ids
from test_stamp_writer_lifetime import compile_program

SOURCE = """
#include <curlew/stamp_writer.h>
#include <pthread.h>
#include <unistd.h>
#include <cassert>
#include <thread>
bool has_returned = false;
void call_library() {
  pthread_cancel(pthread_self());
  curlew_clock* const clock = curlew_open("run");
  curlew_converter* converter;
  assert(curlew_create_converter(clock, &converter) == 0);
  curlew_stamp_file_options options{};
  options.max_file_size = 216;
  options.buffer_event_count = 4;
  curlew_stamp_file* file;
  assert(curlew_create_stamp_writer("feed", &options, &file) == 0);
  curlew_stamp stamp;
  for (int index = 0; index < 100'000; ++index) curlew_now(clock, &stamp);
  curlew_convert_system_time(converter, 0, 1, &stamp);
  for (int event_id = 1; event_id <= 20; ++event_id) curlew_append_stamp(file, nullptr, event_id);
  assert(curlew_prepare_exit(file) == 0);
  assert(curlew_flush_stamp_file(file) == 0);  // The buffer is empty.
  curlew::StampWriter writer;
  assert(!writer.create_file("stamps") && !writer.append_stamp({}, 1) && !writer.flush_file());
  curlew_append_stamp(file, nullptr, 21);
  if (fork() == 0) _exit(0);
  assert(curlew_close_stamp_file(file) == 0);
  curlew_close_converter(converter);
  curlew_close(clock);
  has_returned = true;
  pthread_testcancel();
  _exit(1);
}
int main() {
  std::thread(call_library).join();
  assert(has_returned);
}
"""


@pytest.mark.parametrize("has_daemon", [False, True])
def test_cancellation_stays_pending_during_every_other_call(
    tmp_path: Path, request: pytest.FixtureRequest, has_daemon: bool
) -> None:
    if has_daemon:
        (tmp_path / "run").symlink_to(request.getfixturevalue("runtime_directory"))
    run_program(compile_program(tmp_path, SOURCE), cwd=tmp_path, timeout=60).check_returncode()
    assert merge_event_ids(*tmp_path.glob("feed.*")) == (list(range(1, 22)), True)


def test_cancelled_flush_leaves_its_events_to_close(tmp_path: Path) -> None:
    source = """
#include <curlew/curlew.h>
#include <pthread.h>
#include <unistd.h>
#include <cstdio>
#include <thread>
int main() {
  curlew_stamp_file* file;
  curlew_create_stamp_file("stamps", &file);
  int event_count = 0;
  std::thread([&] {
    while (event_count < 10'000) {
      curlew_append_stamp(file, nullptr, ++event_count);
      if (event_count == 10) pthread_cancel(pthread_self());
      curlew_flush_stamp_file(file);
    }
    _exit(1);
  }).join();
  std::printf("%d", event_count);
  return curlew_close_stamp_file(file);
}
"""
    result = run_program(compile_program(tmp_path, source), cwd=tmp_path, timeout=60)
    assert result.returncode == 0
    assert merge_event_ids(tmp_path / "stamps") == (list(range(1, int(result.stdout) + 1)), True)
