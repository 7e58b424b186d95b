"""Commit waits on many hosts order their transactions, also behind a detour and beside liars."""

import bisect
import concurrent.futures
import contextlib
import datetime
import importlib
import itertools
import signal
import threading
import time
from pathlib import Path
from types import ModuleType
from typing import Any, NamedTuple

import pytest
from curlew_daemon import Host, start_local_servers
from programs import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_program, wait_until
from scripted_server import get_addresses, start_scripted_servers

HOST_COUNT = 8
DETOUR_NS = 3_000_000


class Transaction(NamedTuple):
    start_ns: int
    timestamp_ns: int
    end_ns: int
    is_synchronized: bool


@pytest.fixture
def curlew(monkeypatch: pytest.MonkeyPatch) -> ModuleType:
    monkeypatch.syspath_prepend(SOURCE_DIRECTORY / "python")
    return importlib.import_module("curlew")


def commit_transactions(clock: Any, stop: threading.Event, log: list[Transaction]) -> None:
    while not stop.is_set():
        start_ns = time.time_ns()
        timestamp_ns = clock.get_commit_timestamp()
        assert timestamp_ns is not None
        assert clock.wait_until_passed(timestamp_ns, datetime.timedelta(seconds=30))
        log.append(Transaction(start_ns, timestamp_ns, time.time_ns(), clock.now() is not None))
        time.sleep(0.001)


def count_inversions(transactions: list[Transaction]) -> int:
    """Counts the transactions that started after one with at least their timestamp had ended."""
    ended = sorted(transactions, key=lambda transaction: transaction.end_ns)
    end_times_ns = [transaction.end_ns for transaction in ended]
    max_timestamps_ns = [0, *itertools.accumulate((entry.timestamp_ns for entry in ended), max)]
    return sum(
        entry.timestamp_ns <= max_timestamps_ns[bisect.bisect_left(end_times_ns, entry.start_ns)]
        for entry in transactions
    )


def test_no_later_transaction_gets_an_earlier_timestamp(curlew: ModuleType, tmp_path: Path) -> None:
    logs: list[list[Transaction]] = [[] for _ in range(HOST_COUNT)]
    stop = threading.Event()
    with contextlib.ExitStack() as stack:
        executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor(HOST_COUNT))
        hosts, server_sets = [], []
        for index in range(HOST_COUNT):
            servers = stack.enter_context(start_scripted_servers(6))
            # A quarter of the hosts start behind a detour of each direction, which moves the
            # estimate by 1.5 ms.
            for server in servers:
                server.forward_delay_ns = DETOUR_NS * (index % 4 == 0)
                server.reverse_delay_ns = DETOUR_NS * (index % 4 == 1)
            (tmp_path / str(index)).mkdir()
            hosts.append(Host(tmp_path / str(index), get_addresses(servers)))
            server_sets.append(servers)
            stack.enter_context(hosts[-1].start_daemon())
        stack.callback(stop.set)
        clocks = [curlew.Clock(host.runtime_directory) for host in hosts]
        wait_until(lambda: all(clock.get_commit_timestamp() for clock in clocks), "the intervals")
        futures = [
            executor.submit(commit_transactions, clock, stop, log)
            for clock, log in zip(clocks, logs, strict=True)
        ]
        time.sleep(3)
        for index, servers in enumerate(server_sets):
            servers[0].offset_ns = servers[1].offset_ns = (-1) ** index * 5_000_000
            for server in servers[2:]:
                server.forward_delay_ns += DETOUR_NS * (index % 4 == 2)
        time.sleep(8)
        wait_until(lambda: all(len(log) > 50 for log in logs), "over 50 commits of each host")
        stop.set()
        for future in futures:
            future.result()

    assert not any(transaction.is_synchronized for transaction in logs[0] + logs[1])
    transactions = list(itertools.chain(*logs))
    assert all(entry.start_ns < entry.timestamp_ns < entry.end_ns for entry in transactions)
    assert count_inversions(transactions) == 0
    without_waits = [entry._replace(end_ns=entry.start_ns) for entry in transactions]
    assert count_inversions(without_waits) > 0


def test_example_commits_or_aborts(tmp_path: Path) -> None:
    example = BUILD_DIRECTORY / "test-bin/example_commit_wait_cpp"
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses)
        result = run_program(example, host.runtime_directory)
        assert (result.returncode, result.stdout) == (1, "aborted: no proved interval\n")
        with host.start_daemon():
            host.wait_for_sync()
            before_ns = time.time_ns()
            output = run_program(example, host.runtime_directory).stdout
            assert before_ns < int(output.removeprefix("committed at ")) < time.time_ns()


def test_python_wait_times_out_and_runs_signal_handlers(curlew: ModuleType, tmp_path: Path) -> None:
    clock = curlew.Clock(tmp_path)
    assert (clock.has_passed(0), clock.has_not_arrived(2**62)) == (False, False)
    assert not clock.wait_until_passed(0, datetime.timedelta(milliseconds=120))
    assert not clock.wait_until_passed(0, datetime.timedelta.min)
    with pytest.raises(ValueError, match="time_ns must fit in 64 bits"):
        clock.has_passed(2**64)
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(0.1, signal.raise_signal, [signal.SIGINT]).start()
        clock.wait_until_passed(0, datetime.timedelta.max)
