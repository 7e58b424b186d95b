"""Bench runs against a SQLite store under faults."""

import contextlib
import sqlite3
import time
from pathlib import Path

import programs

from check_promises.workload import sync_faults
from check_promises.workload.bench import BENCH, LIVE, BenchClient
from check_promises.workload.session import WAIT_TIMEOUT_S, Session

# The store opens and commits a batch or two before its log stops syncing.
_FIRST_FAILING_SYNC = 4
# More batches than completed syncs need this many, however slowly the bench runs.
_MIN_INJECTED_SYNC_COUNT = _FIRST_FAILING_SYNC + 2
# How long a bench gets to acknowledge a batch that it could not sync.
_SYNC_FAULT_DURATION_S = 5


def create_client(session: Session, name: str) -> BenchClient:
    name = f"{session.recorder.name}.{name}"
    return BenchClient(session, name, str(session.directory / f"{name}.db"))


def run_sqlite_faults(session: Session) -> None:
    client = create_client(session, "sqlite")
    old_copy = session.directory / f"old-{time.time_ns()}.db"
    client.run_bench(lambda _: copy_store(client.locations[0], old_copy))
    client.read_back()  # After a power loss, this covers the batches from before it.
    for fault in [*[client.kill_bench] * 4, client.pause_bench, lambda _: _lock_store(client)]:
        client.run_bench(fault)
    fail_syncs(client, sync_faults.FAIL_SYNC)
    while session.has_time_left():
        client.run_random_bench()
    client.read_back()
    # SQLite has one disk. An old or empty store catches up by delivery from a surviving file.
    for disk, path in {"old": old_copy, "empty": old_copy.with_suffix(".empty.db")}.items():
        session.recorder.add_fault(client.name, f"SQLite disk {disk}")
        programs.read_output([BENCH, "results", "deliver", client.locations[0], "--results", path])
        client.read_back(str(path))


def run_live_benches(session: Session) -> None:
    client = create_client(session, "sqlite-live")
    client.run_bench(client.kill_bench, LIVE)
    client.run_bench(client.pause_bench, LIVE)  # Also removes the killed run's directories.
    client.read_back()


def copy_store(source: str | Path, destination: str | Path) -> None:
    with _connect(source) as reader, _connect(destination) as writer:
        reader.backup(writer)


def fail_syncs(client: BenchClient, injection: str) -> None:
    """Records how many batches a bench acknowledges when few syncs of the log complete."""
    session = client.session
    session.recorder.add_fault(client.name, "SQLite fsync failure")
    trace_path = Path(f"{client.locations[0]}.trace")
    trace_path.write_text("")
    prefix = sync_faults.build_sync_fault_prefix(
        Path(f"{client.locations[0]}-wal"), f"{injection}:when={_FIRST_FAILING_SYNC}+", trace_path
    )
    initial_count = client.acknowledged_count
    with client.start_bench(prefix=prefix) as process:
        session.wait_until(
            lambda: (
                trace_path.read_text().count("INJECTED") >= _MIN_INJECTED_SYNC_COUNT
                or process.poll() is not None
            ),
            "the injected syncs of the log",
        )
        session.sleep(_SYNC_FAULT_DURATION_S)
    trace = trace_path.read_text()
    session.recorder.add_event(
        "sync_count",
        client.name,
        acknowledged_count=client.acknowledged_count - initial_count,
        completed_count=trace.count("= 0\n"),
        injected_count=trace.count("INJECTED"),
    )


def _connect(path: str | Path) -> contextlib.closing[sqlite3.Connection]:
    return contextlib.closing(sqlite3.connect(path, timeout=WAIT_TIMEOUT_S))


def _lock_store(client: BenchClient) -> None:
    with _connect(client.locations[0]) as connection:
        connection.execute("BEGIN EXCLUSIVE")
        client.session.recorder.add_fault(client.name, "SQLite lock")
        client.session.sleep(8)
