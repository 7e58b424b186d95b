"""Runs stress_readers, whose processes check each other's stamps against the system clock."""

import contextlib
import json
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

from programs import BUILD_DIRECTORY, start_program, wait_until


class CheckedReaders:
    def __init__(self, process: subprocess.Popen[str]) -> None:
        self._process = process

    def check_totals(self) -> dict[str, float]:
        """Returns the totals after more reads, and requires that no answer was wrong."""
        assert self._process.stdout is not None
        print(file=self._process.stdin, flush=True)
        line = self._process.stdout.readline()
        assert line, "a reader is blocked or has crashed"
        totals: dict[str, float] = json.loads(line)
        assert totals["backward"] == totals["torn"] == totals["uncovered"] == 0, totals
        return totals

    def wait_for_answers(self) -> dict[str, float]:
        """Returns the totals at the start of a period in which each reader got only answers."""
        start_totals = self.check_totals()

        def has_only_answers() -> bool:
            nonlocal start_totals
            totals = self.check_totals()
            if totals["unanswered"] != start_totals["unanswered"]:
                start_totals = totals
            return totals["slowest_reader_reads"] > start_totals["slowest_reader_reads"] + 10_000

        wait_until(has_only_answers, "answers for every reader")
        return start_totals


@contextlib.contextmanager
def start_checked_readers(
    runtime_directory: Path,
    reader_count: int,
    reopening_count: int = 0,
    prefix: Sequence[str] = (),
) -> Iterator[CheckedReaders]:
    """`reopening_count` of the readers keep opening a new Clock. `prefix` wraps the command."""
    command = [*prefix, str(BUILD_DIRECTORY / "test-bin" / "stress_readers")]
    command += map(str, (runtime_directory, reader_count, reopening_count))
    with start_program(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        yield CheckedReaders(process)
