"""Runs the examples and the Python binding against curlewd."""

import array
import csv
import importlib
import os
import re
import socket
import struct
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from types import ModuleType

import pytest
from curlew_daemon import Host, start_local_servers
from open_bug import expect_open_bug
from programs import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_program, wait_until

EXAMPLE_DIRECTORY = BUILD_DIRECTORY / "test-bin"
PYTHON = ("/usr/bin/env", f"PYTHONPATH={SOURCE_DIRECTORY / 'python'}", sys.executable, "-B")
EXAMPLES = {
    "c": (EXAMPLE_DIRECTORY / "example_read_time_c",),
    "cpp": (EXAMPLE_DIRECTORY / "example_read_time_cpp",),
    "python": (*PYTHON, SOURCE_DIRECTORY / "examples" / "read_time.py"),
}


@pytest.fixture(scope="module")
def runtime_directory() -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as directory, start_local_servers(3) as addresses:
        Path(directory).chmod(0o755)
        host = Host(Path(directory), addresses)
        with host.start_daemon():
            host.wait_for_sync()
            yield host.runtime_directory


@pytest.fixture
def curlew(monkeypatch: pytest.MonkeyPatch) -> ModuleType:
    monkeypatch.syspath_prepend(SOURCE_DIRECTORY / "python")
    return importlib.import_module("curlew")


def merge_files(*paths: Path) -> list[dict[str, str]]:
    result = run_program("curlewctl", "merge", *paths)
    assert result.returncode == 0, result.stderr
    return list(csv.DictReader(result.stdout.splitlines()))


@pytest.mark.parametrize("language", EXAMPLES)
def test_example_prints_an_interval_or_no_number(language: str, runtime_directory: Path) -> None:
    before_ns = time.time_ns()
    result = run_program(*EXAMPLES[language], runtime_directory)
    assert result.returncode == 0, result.stderr
    time_ns, earliest_ns, latest_ns = map(int, re.findall(r"\d+", result.stdout))
    assert earliest_ns <= min(time_ns, time.time_ns())
    assert latest_ns >= max(time_ns, before_ns)

    result = run_program(*EXAMPLES[language], runtime_directory / "absent")
    assert (result.returncode, result.stdout) == (1, "unsynchronized\n")


def test_captured_events_merge_in_order(runtime_directory: Path, tmp_path: Path) -> None:
    paths = [tmp_path / "b", tmp_path / "a"]
    for path in paths:
        program = EXAMPLE_DIRECTORY / "example_capture_events_cpp"
        run_program(program, path, runtime_directory).check_returncode()
    events = [(row["source"], int(row["event_id"])) for row in merge_files(*paths)]
    assert events == [(str(path), index) for path in paths for index in range(1000)]


def test_python_clock_converts_counters_exactly(
    curlew: ModuleType, runtime_directory: Path
) -> None:
    clock = curlew.Clock(runtime_directory)
    readings = [clock.read() for _ in range(100)]
    counters = [reading.counter for reading in readings]
    assert clock.convert_counters(counters) == [reading.stamp for reading in readings]
    assert clock.convert_counters([1]) == [curlew.Status.TOO_OLD]
    assert clock.read_counter() > counters[-1]
    assert curlew.Clock(runtime_directory / "absent").read().rate_ppb is None


def test_python_converts_the_kernel_timestamp_of_a_queued_packet(
    curlew: ModuleType, runtime_directory: Path
) -> None:
    so_timestampns = 35
    converter = curlew.SystemTimeConverter(curlew.Clock(runtime_directory))
    converter.declare_max_slew(10)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as receiver:
        receiver.bind(("127.0.0.1", 0))
        receiver.setsockopt(socket.SOL_SOCKET, so_timestampns, 1)
        for _ in range(3):
            receiver.sendto(b"", receiver.getsockname())
            time.sleep(0.05)
            seconds, nanoseconds = struct.unpack("qq", receiver.recvmsg(1, 64)[1][0][2])
            # The servers serve the system clock, so it is the true time.
            arrival_ns = seconds * 10**9 + nanoseconds
            stamp = converter.convert_system_time(arrival_ns)
            assert stamp.earliest_ns <= arrival_ns <= stamp.latest_ns
    assert converter.convert_system_time(arrival_ns + 10**12) == curlew.Status.UNKNOWN
    with pytest.raises(ValueError, match="system_time_ns"):
        converter.convert_system_time(arrival_ns + 2**64)
    with pytest.raises(ValueError, match="max_slew_ppm"):
        converter.declare_max_slew(-1)
    assert isinstance(converter.convert_system_time(arrival_ns - 25_000_000), curlew.Stamp)


def test_python_converts_a_batch_of_system_times(
    curlew: ModuleType, runtime_directory: Path
) -> None:
    converter = curlew.SystemTimeConverter(curlew.Clock(runtime_directory))
    converter.declare_max_slew(10)
    times_ns = [0, *(time.time_ns() for _ in range(1000))]
    vector = array.array("q", times_ns)
    strided_view = memoryview(array.array("q", sorted(times_ns * 2)))[::2]
    for values in (times_ns, iter(times_ns), vector, strided_view, array.array("Q", times_ns)):
        batch = converter.convert_system_times(values)
        status, *stamps = batch
        assert (status, batch.statuses[0], batch.time_ns[0]) == (curlew.Status.UNKNOWN, 4, 0)
        assert [stamp.latest_ns for stamp in stamps] == batch.latest_ns[1:].tolist()
        # The servers serve the system clock, so it is the true time.
        for stamp, time_ns in zip(stamps, times_ns[1:], strict=True):
            assert stamp.earliest_ns <= time_ns <= stamp.latest_ns
    assert list(converter.convert_system_times(array.array("q"))) == []
    with pytest.raises(ValueError, match="system_times_ns"):
        converter.convert_system_times([2**63])
    with pytest.raises(ValueError, match="resolution_ns"):
        converter.convert_system_times(times_ns, 0)


def test_python_writer_records_the_page_of_reads_only(
    curlew: ModuleType, runtime_directory: Path, tmp_path: Path
) -> None:
    clock = curlew.Clock(runtime_directory)
    converter = curlew.SystemTimeConverter(clock)
    with curlew.StampWriter(tmp_path / "read") as writer:
        writer.append_stamp(clock.now(), 0)
        writer.append_stamp(clock.read().stamp, 1)
    with curlew.StampWriter(tmp_path / "converted") as writer:
        writer.append_stamp(converter.convert_system_time(time.time_ns()), 0)
    clock_id_offset = -44  # In the last block.
    assert struct.unpack_from("<I", (tmp_path / "read").read_bytes(), clock_id_offset) != (0,)
    assert struct.unpack_from("<I", (tmp_path / "converted").read_bytes(), clock_id_offset) == (0,)


def test_python_events_get_the_stamps_of_their_counters(
    curlew: ModuleType, runtime_directory: Path, tmp_path: Path
) -> None:
    clock = curlew.Clock(runtime_directory)
    with curlew.StampWriter(tmp_path / "stamps") as writer:
        writer.set_watermark_delay(10**9)
        first = clock.read()
        writer.append_event(clock, 1)
        writer.append_stamp(None, 2)
        writer.append_event(clock, 0, first.counter)
        last = clock.now()
    captured, current, empty = merge_files(tmp_path / "stamps")
    assert tuple(int(captured[name]) for name in first.stamp._fields) == first.stamp
    assert first.stamp.time_ns < int(current["time_ns"]) < int(empty["estimate_ns"]) < last.time_ns
    assert (empty["time_ns"], empty["wide_latest_ns"]) == ("", "")
    assert empty["estimate_kind"] == "append_time"


def test_python_writer_reports_errors(curlew: ModuleType, tmp_path: Path) -> None:
    path = tmp_path / "stamps"
    with curlew.StampWriter(path) as writer:
        writer.append_stamp(curlew.Stamp(10, 8, 13), 1)
        writer.append_stamp(None, 2)
    with pytest.raises(OSError, match="Bad file descriptor"):
        writer.append_stamp(None, 3)
    with pytest.raises(FileExistsError):
        curlew.StampWriter(path)
    assert [row["latest_ns"] for row in merge_files(path)] == ["13", ""]


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
def test_another_user_reads_the_time(runtime_directory: Path) -> None:
    script = "import curlew, os, sys; os.setuid(65534); assert curlew.Clock(sys.argv[1]).now()"
    result = run_program(*PYTHON, "-c", script, runtime_directory, group=65534, extra_groups=[])
    assert result.returncode == 0, result.stderr


def test_reader_works_on_a_read_only_mount(runtime_directory: Path, tmp_path: Path) -> None:
    script = 'mount --bind -o ro "$1" "$2" && echo mounted && "$3" "$2"'
    result = run_program(
        *("/usr/bin/unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh"),
        *(runtime_directory, tmp_path, *EXAMPLES["c"]),
    )
    if not result.stdout.startswith("mounted"):
        pytest.skip(f"no mount namespace: {result.stderr}")
    assert result.returncode == 0, result.stdout


def test_library_exports_only_its_interface() -> None:
    library_path = BUILD_DIRECTORY / "lib" / "libcurlew.so"
    result = run_program("/usr/bin/nm", "-DC", "--defined-only", "--just-symbols", library_path)
    symbols = result.stdout.splitlines()
    assert "curlew_now@@CURLEW_1" in symbols
    assert all(
        name.startswith(("curlew_", "curlew::Clock::", "curlew::SystemTimeConverter::", "CURLEW_1"))
        # The inline StampWriter calls these.
        or name.startswith(("curlew::append_event(", "curlew::get_forked_writer_category("))
        # The inline Clock::now() writes these.
        or name in ("curlew::thread_last_read@@CURLEW_1", "curlew::thread_last_answer@@CURLEW_1")
        for name in symbols
    )


@pytest.mark.parametrize("event_counts", [[], [0], [1]], ids=["closed", "idle", "readable"])
def test_converter_replaces_a_timer_that_the_application_closed(
    runtime_directory: Path, event_counts: list[int]
) -> None:
    script = f"""
import curlew, os, time
converter = curlew.SystemTimeConverter(curlew.Clock({str(runtime_directory)!r}))
os.closerange(3, 1024)
descriptors = [os.eventfd(count) for count in {event_counts} * 10]
# The closed timer may have missed a step.
assert converter.convert_system_time(time.time_ns()) == curlew.Status.UNKNOWN
assert "timerfd" in os.readlink(f"/proc/self/fd/{{3 + len(descriptors)}}")
del converter
for descriptor in descriptors:
    os.eventfd_write(descriptor, 1)
"""
    result = run_program(*PYTHON, "-c", script)
    assert (result.returncode, result.stderr) == (0, "")


def test_recent_timestamp_converts_after_a_daemon_start(curlew: ModuleType, tmp_path: Path) -> None:
    with start_local_servers(6) as addresses:
        host = Host(tmp_path, addresses, 'poll_interval = "125ms"')
        with host.start_daemon():
            host.wait_for_sync()
            converter = curlew.SystemTimeConverter(curlew.Clock(host.runtime_directory))
            system_time_ns = time.time_ns()
            converter.convert_system_time(system_time_ns)  # Takes a sample after the timestamp.
            time.sleep(8)
            (result,) = converter.convert_system_times([system_time_ns])
    expect_open_bug(
        result,
        is_correct=not isinstance(result, curlew.Status),
        has_symptom=result is curlew.Status.TOO_OLD,
        journal_file="journal/bug-recent-timestamp-too-old.md",
    )


def test_declared_slew_limits_the_margin_after_a_pause(
    curlew: ModuleType, runtime_directory: Path
) -> None:
    clock = curlew.Clock(runtime_directory)
    wait_until(lambda: 0 < (clock.read().rate_bound_ppb or 0) < 20_000, "a rate within 20 ppm")
    converter = curlew.SystemTimeConverter(clock)
    converter.declare_max_slew(10)
    time.sleep(2.5)
    system_time_ns = time.time_ns()
    time.sleep(0.02)  # The kernel's slew limit then exceeds the maximum bound.
    (result,) = converter.convert_system_times([system_time_ns])
    assert not isinstance(result, curlew.Status)
