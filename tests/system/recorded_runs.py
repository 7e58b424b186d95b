"""Records runs step by step, and compares acknowledgements with the contents of a store."""

import contextlib
import json
import re
import sqlite3
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from programs import BUILD_DIRECTORY, run_program, start_program, wait_until

SYNTHETIC_BENCH = BUILD_DIRECTORY / "test-bin" / "synthetic_bench"
PROBES_PER_BATCH = 4
SELECT_BATCHES = "SELECT run_id, shard, sequence, checksum FROM curlew_batches"

BatchRow = tuple[str, ...]


def parse_acknowledgements(log: str) -> set[BatchRow]:
    pattern = r"^acknowledged run=(\S+) shard=(\d+) sequence=(\d+) checksum=(\d+)\n"
    return set(re.findall(pattern, log, re.MULTILINE))


def read_sqlite_batches(path: Path) -> set[BatchRow]:
    with contextlib.closing(sqlite3.connect(path, timeout=60)) as database:
        return {tuple(map(str, row)) for row in database.execute(SELECT_BATCHES)}


@dataclass
class Recording:
    process: subprocess.Popen[str]
    log_path: Path
    submitted_count: int = 0

    def submit_batches(self, batch_count: int) -> None:
        print("\n" * batch_count, end="", file=self.process.stdin, flush=True)
        self.submitted_count += batch_count

    def get_acknowledgements(self) -> set[BatchRow]:
        return parse_acknowledgements(self.log_path.read_text())

    def wait_for_acknowledgements(self) -> None:
        wait_until(
            lambda: len(self.get_acknowledgements()) == 1 + self.submitted_count,
            "the acknowledgement of the header and of every batch",
            timeout=180,
        )

    def wait_for_log_text(self, text: str) -> None:
        wait_until(lambda: text in self.log_path.read_text(), f"{text!r} in {self.log_path}")

    def kill_bench(self) -> None:
        self.process.kill()
        self.process.wait()

    def finish_run(self) -> Any:
        output, _ = self.process.communicate(timeout=300)
        assert self.process.returncode == 0, self.log_path.read_text()
        score = json.loads(output)
        assert score["probe_count"] == PROBES_PER_BATCH * self.submitted_count
        return score


@contextlib.contextmanager
def start_recording(directory: Path, run_id: str, *arguments: object) -> Iterator[Recording]:
    log_path = directory / f"{run_id}.log"
    with (
        log_path.open("w") as log,
        start_program(
            SYNTHETIC_BENCH,
            *("--run-id", run_id, *arguments),
            cwd=directory,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=log,
        ) as process,
    ):
        yield Recording(process, log_path)


def record_run(directory: Path, run_id: str, *arguments: object) -> Any:
    """Records a minute in the default store of `directory`, and returns the score."""
    with start_recording(directory, run_id, *arguments) as recording:
        recording.submit_batches(60)
        return recording.finish_run()


def run_bench(directory: Path, *arguments: object, exit_code: int = 0) -> str:
    """Returns the standard output of curlew-bench, or its error message for bad input."""
    result = run_program("curlew-bench", *arguments, cwd=directory)
    assert result.returncode == exit_code, result.stderr
    return result.stderr if exit_code == 2 else result.stdout


def show_run(directory: Path, *arguments: object) -> Any:
    return json.loads(run_bench(directory, "results", "show", "--json", *arguments))
