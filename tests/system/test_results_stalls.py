"""No command waits for ever for a SQLite store whose disk has stalled."""

import contextlib
import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from programs import build_command, start_program, wait_until
from recorded_runs import SYNTHETIC_BENCH, read_sqlite_batches, record_run, run_bench

OPTIONS = [f"--results={name}.db" for name in "abc"]


@contextlib.contextmanager
def run_with_stalled_store(directory: Path, calls: str, *command: object) -> Iterator[Path]:
    """Yields the path of the output. Each of the system `calls` on c.db or its log blocks."""
    trace_path, output_path = directory / "trace", directory / "output"
    trace_path.touch()
    tracer = ["/usr/bin/strace", "-f", "-o", trace_path, f"--trace={calls}"]
    tracer += [f"--inject={calls}:delay_enter=600s"]
    for path in (directory / "c.db", directory / "c.db-wal", "c.db"):
        tracer += ["-P", path]
    with (
        output_path.open("w") as output,
        start_program(
            *(*tracer, *command),
            cwd=directory,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
        ),
    ):
        wait_until(trace_path.read_text, "the stalled system call")
        yield output_path


@pytest.mark.parametrize("calls", ["openat", "%stat,newfstatat", "pread64"])
def test_named_run_is_shown_while_a_minority_is_stalled(tmp_path: Path, calls: str) -> None:
    record_run(tmp_path, "run", *OPTIONS)
    command = build_command("curlew-bench", "results", "show", "run", *OPTIONS)
    with run_with_stalled_store(tmp_path, calls, *command) as output_path:
        wait_until(lambda: "Verdict: passed" in output_path.read_text(), "the score", timeout=120)


@pytest.mark.parametrize("calls", ["openat", "fdatasync,fsync"])
def test_run_is_scored_while_a_minority_is_stalled(tmp_path: Path, calls: str) -> None:
    record_run(tmp_path, "earlier", *OPTIONS)
    command = (SYNTHETIC_BENCH, "--run-id=run", *OPTIONS)
    with run_with_stalled_store(tmp_path, calls, *command) as output_path:
        wait_until(lambda: '"verdict"' in output_path.read_text(), "the score", timeout=120)
    runs = json.loads(run_bench(tmp_path, "results", "list", "--json", *OPTIONS))
    assert [(run["run_id"], run["batch_count"]) for run in runs] == [("earlier", 62), ("run", 2)]
    assert read_sqlite_batches(tmp_path / "c.db") == read_sqlite_batches(tmp_path / "a.db")


def test_read_that_needs_the_stalled_store_fails(tmp_path: Path) -> None:
    record_run(tmp_path, "run", *OPTIONS)
    command = build_command("curlew-bench", "results", "list", *OPTIONS)
    with run_with_stalled_store(tmp_path, "openat", *command) as output_path:
        message = "may lack batches, because it needs every store: c.db: the disk does not answer"
        wait_until(lambda: message in output_path.read_text(), "the error", timeout=240)
