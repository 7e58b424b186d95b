"""A suspend that no running daemon sees, for which tests/system/suspend_mock stands in."""

import contextlib
import csv
import io
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import curlew
import pytest
from curlew_daemon import Host, start_local_servers
from programs import BUILD_DIRECTORY, pause_processes, run_program, start_program, wait_until

# For each line, it appends an event and prints whether now() and read() have an answer.
READER_SCRIPT = """
import curlew, sys
clock = curlew.Clock(sys.argv[1])
with curlew.StampWriter(sys.argv[2]) as writer:
    for line in sys.stdin:
        writer.append_event(clock, int(line))
        writer.flush()
        print(int(clock.now() is not None), int(clock.read().stamp is not None), flush=True)
"""


@pytest.fixture(params=["auto", "monotonic_raw"])
def host(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Host]:
    with start_local_servers(3) as addresses:
        yield Host(tmp_path, addresses, f'counter = "{request.param}"')


@pytest.fixture
def environment(tmp_path: Path) -> dict[str, str]:
    # A suspend before the first start must not count.
    (tmp_path / "suspended").write_bytes(bytes([5]))
    return {
        **os.environ,
        "PYTHONPATH": str(Path(curlew.__file__).parents[1]),
        "LD_PRELOAD": str(BUILD_DIRECTORY.resolve() / "test-bin/libsuspend_mock.so"),
        "CURLEW_SUSPEND_MOCK": str(tmp_path / "suspended"),
    }


def suspend_machine(environment: dict[str, str]) -> None:
    with Path(environment["CURLEW_SUSPEND_MOCK"]).open("r+b") as file:
        file.write(bytes([65]))


@contextlib.contextmanager
def start_reader(
    host: Host, environment: dict[str, str], stamp_path: Path
) -> Iterator[Callable[[int], str]]:
    """Yields a function that takes an event ID and returns the reader's line."""
    command = [sys.executable, "-Bc", READER_SCRIPT, host.runtime_directory, stamp_path]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with start_program(*command, env=environment, **pipes) as process:
        assert process.stdin is not None

        def record_event(event_id: int) -> str:
            assert process.stdout is not None
            print(event_id, file=process.stdin, flush=True)
            return process.stdout.readline().strip()

        yield record_event
        process.stdin.close()
        assert process.wait(60) == 0


def list_intervals(csv_text: str) -> list[bool]:
    # The mock does not move the servers' time, so an event after the suspend may be merged last.
    rows = sorted(csv.DictReader(io.StringIO(csv_text)), key=lambda row: row.get("event_id", ""))
    return [bool(row["earliest_ns"] or row["wide_earliest_ns"]) for row in rows]


def test_suspend_ends_the_holdover_of_a_dead_daemon(
    host: Host, environment: dict[str, str], tmp_path: Path
) -> None:
    with start_reader(host, environment, tmp_path / "a.stamps") as record_event:
        with host.start_daemon(env=environment):
            host.wait_for_rate()
        assert record_event(0) == "1 1"
        suspend_machine(environment)
        assert record_event(1) == "0 0"
        with host.start_daemon(env=environment) as daemon:
            host.wait_for_status(process_id=daemon.pid)
            host.wait_for_rate()
            assert record_event(2) == "1 1"
    merged = run_program("curlewctl", "merge", tmp_path / "a.stamps")
    assert list_intervals(merged.stdout) == [True, False, True]


def test_suspend_ends_the_answers_and_intervals_of_a_paused_daemon(
    host: Host, environment: dict[str, str], tmp_path: Path
) -> None:
    clock = curlew.Clock(host.runtime_directory)
    with (
        host.start_daemon(env=environment) as daemon,
        start_reader(host, environment, tmp_path / "a.stamps") as record_event,
    ):
        host.wait_for_rate()
        assert record_event(0) == "1 1"
        counters = [clock.read_counter()]
        time.sleep(1.1)
        with pause_processes([daemon.pid]):
            suspend_machine(environment)
            counters.append(clock.read_counter())
            assert record_event(1).endswith("0")
            with start_reader(host, environment, tmp_path / "b.stamps") as record_first_event:
                assert record_first_event(0) == "0 0"
        wait_until(lambda: record_event(2) == "1 1", "a new answer")
        results = clock.convert_counters(counters)
        assert [isinstance(result, curlew.Stamp) for result in results] == [True, False]
        daemon.terminate()
        assert daemon.wait(60) == 0
    merged = run_program("curlewctl", "merge", tmp_path / "a.stamps")
    assert list_intervals(merged.stdout)[:2] == [True, False]
    counter_path = tmp_path / "counters.csv"
    counter_path.write_text(f"counter\n{counters[1]}\n")
    restamped = host.run_control("restamp", "--state-dir", host.state_directory, counter_path)
    assert list_intervals(restamped.stdout) == [False]


def read_estimates_ns(path: Path) -> list[int]:
    rows = csv.DictReader(io.StringIO(run_program("curlewctl", "merge", path).stdout))
    return [int(row["time_ns"] or row["estimate_ns"]) for row in rows]


def test_event_after_a_suspend_is_not_dated_before_it(
    host: Host, environment: dict[str, str], tmp_path: Path
) -> None:
    with start_reader(host, environment, tmp_path / "a.stamps") as record_event:
        with host.start_daemon(env=environment):
            host.wait_for_rate()
        assert record_event(0) == "1 1"
        suspend_machine(environment)
        assert record_event(1) == "0 0"
    before_ns, after_ns = read_estimates_ns(tmp_path / "a.stamps")
    assert after_ns - before_ns >= 59 * 10**9
