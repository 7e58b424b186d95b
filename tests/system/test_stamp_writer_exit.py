"""Processes that end in a signal handler that interrupted the allocator, or without exit()."""

import os
import signal
from pathlib import Path

import pytest
from programs import run_program
from test_stamp_writer import merge_event_ids
from test_stamp_writer_lifetime import compile_program

# malloc_stats() writes to standard error while it holds an arena's lock. That write raises SIGPIPE.
INTERRUPTED_ALLOCATOR = """
#include <curlew/stamp_writer.h>
#include <malloc.h>
#include <unistd.h>
#include <csignal>
curlew_stamp_file* file;
int main() {
  if (curlew_create_stamp_file("stamps", &file)) return 1;
  %s
  int descriptors[2];
  if (pipe(descriptors) || close(descriptors[0]) || dup2(descriptors[1], 2) < 0) return 1;
  for (int event_id = 0; event_id < 5000; ++event_id) {
    const curlew_stamp stamp{event_id + 1, 0, 9000};
    if (curlew_append_stamp(file, &stamp, event_id)) return 1;
  }
  malloc_stats();
  return 1;
}
"""
ENDINGS = {
    "exit": "signal(SIGPIPE, exit);",
    "close": "signal(SIGPIPE, exit); atexit([] { curlew_close_stamp_file(file); });",
    "prepare_exit": "signal(SIGPIPE, [](int code) { curlew_prepare_exit(file); _exit(code); });",
}


@pytest.mark.parametrize("ending", ENDINGS)
def test_exit_in_a_handler_that_interrupted_the_allocator(tmp_path: Path, ending: str) -> None:
    program = compile_program(tmp_path, INTERRUPTED_ALLOCATOR % ENDINGS[ending])
    assert run_program(program, cwd=tmp_path, timeout=60).returncode == signal.SIGPIPE
    assert merge_event_ids(tmp_path / "stamps") == (list(range(5000)), ending == "close")


@pytest.mark.parametrize("ending", ENDINGS)
def test_exit_ends_if_the_writer_needs_the_interrupted_arena(tmp_path: Path, ending: str) -> None:
    program = compile_program(tmp_path, INTERRUPTED_ALLOCATOR % ENDINGS[ending])
    environment = {**os.environ, "MALLOC_ARENA_MAX": "1"}
    result = run_program(program, cwd=tmp_path, env=environment, timeout=60)
    assert result.returncode == signal.SIGPIPE


def test_close_in_a_handler_does_not_wait_for_the_end_of_a_thread(tmp_path: Path) -> None:
    """At its end, the sync thread returns the first file's memory to the interrupted arena."""
    rotation = """
  if (curlew_close_stamp_file(file)) return 1;
  const curlew_stamp_file_options options{.max_file_size = 1 << 20, .max_file_age_ns = 1};
  if (curlew_create_stamp_writer("feed", &options, &file)) return 1;
  const curlew_stamp first_stamp{1, 0, 9000};
  if (curlew_append_stamp(file, &first_stamp, 5000)) return 1;
  while (access("feed.00000000", F_OK) != 0) usleep(10000);
"""
    program = compile_program(tmp_path, INTERRUPTED_ALLOCATOR % (rotation + ENDINGS["close"]))
    assert run_program(program, cwd=tmp_path, timeout=60).returncode == signal.SIGPIPE
    event_ids, is_complete = merge_event_ids(*tmp_path.glob("feed.*"))
    assert (sorted(event_ids), is_complete) == (list(range(5001)), True)


def test_exit_in_a_handler_waits_for_a_slow_disk(tmp_path: Path) -> None:
    program = compile_program(tmp_path, INTERRUPTED_ALLOCATOR % ENDINGS["exit"])
    # Each thread's first write is slower than the timeout.
    tracer = ["/usr/bin/strace", "-f", "-o", "trace", "-P", tmp_path / "stamps"]
    tracer += ["--inject=write:delay_enter=4s:when=1"]
    assert run_program(*tracer, program, cwd=tmp_path, timeout=120).returncode == signal.SIGPIPE
    assert merge_event_ids(tmp_path / "stamps")[0] == list(range(5000))


def test_process_ends_with_its_last_application_thread(tmp_path: Path) -> None:
    source = """
#include <curlew/stamp_writer.h>
#include <thread>
curlew::StampWriter writer, idle_writer;
curlew_stamp_file* unclosed_file;
int main() {
  if (writer.create_file("stamps") || idle_writer.create_file("idle") ||
      curlew_create_stamp_file("unclosed", &unclosed_file)) return 1;
  std::thread([] {
    std::this_thread::sleep_for(std::chrono::milliseconds{1200});  // Over two checks.
    writer.append_stamp(std::nullopt, 1);
    curlew_append_stamp(unclosed_file, nullptr, 2);
  }).detach();
  pthread_exit(nullptr);
}
"""
    run_program(compile_program(tmp_path, source), cwd=tmp_path, timeout=60).check_returncode()
    assert merge_event_ids(tmp_path / "stamps") == ([1], True)
    assert merge_event_ids(tmp_path / "idle") == ([], True)
    assert merge_event_ids(tmp_path / "unclosed") == ([2], False)
