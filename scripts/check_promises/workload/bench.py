"""Runs bench processes against one set of result stores, and records their acknowledgements."""

import contextlib
import json
import re
import subprocess
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import programs

from check_promises.workload.session import Session
from check_promises.workload.store_rows import read_rows

BENCH = programs.PROGRAM_DIRECTORY / "curlew-bench"
# About a second of one core, and more than ten batches.
SIMULATE = ("simulate", programs.SOURCE_DIRECTORY / "scenarios/storm.toml", "--hosts=8")
LIVE = ("live", Path(__file__).with_name("live.toml"))

# The limit of `results list`.
_MAX_LISTED_RUNS = 1000
_ACKNOWLEDGEMENT = re.compile(r"acknowledged run=(\S+) shard=(\d+) sequence=(\d+) checksum=(\d+)\n")

Fault = Callable[[programs.Process], None]


def _format_options(locations: Sequence[str]) -> list[str]:
    return [f"--results={location}" for location in locations]


class BenchClient:
    """`name` identifies the store in the record, and `locations` are the values of --results."""

    def __init__(self, session: Session, name: str, *locations: str) -> None:
        self.session = session
        self.name = name
        self.locations = locations
        self.acknowledged_count = 0
        self._generator = session.make_random(f"{session.recorder.name} {name}")
        session.recorder.add_event("store", name)

    @contextlib.contextmanager
    def start_bench(
        self,
        fault: Fault | None = None,
        arguments: Sequence[object] = SIMULATE,
        prefix: Sequence[object] = (),
    ) -> Iterator[programs.Process]:
        """Runs a bench until the context exits, with `fault` after one of its first batches."""
        command = [*prefix, BENCH, *arguments, *_format_options(self.locations)]
        command += ["--outbox-dir", self.session.directory]
        command += ["--seed", self._generator.getrandbits(31)]
        with programs.start_process(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
        ) as process:
            reader = self.session.start_task(self.name, lambda: self._read_log(process, fault))
            try:
                yield process
            finally:
                programs.stop_process(process)
                reader.join()

    def run_bench(self, fault: Fault | None = None, arguments: Sequence[object] = SIMULATE) -> None:
        with self.start_bench(fault, arguments) as process:
            self.session.wait_until(lambda: process.poll() is not None, "the bench to exit")

    def run_random_bench(self) -> None:
        self.run_bench(self._generator.choice([None, None, self.kill_bench, self.pause_bench]))

    def kill_bench(self, process: programs.Process) -> None:
        self.session.sleep(self._generator.choice([0, self._generator.uniform(0, 0.1)]))
        process.kill()
        self.session.recorder.add_fault(self.name, "bench kill")

    def pause_bench(self, process: programs.Process) -> None:
        if process.poll() is None:
            with programs.pause_processes([process.pid]):
                self.session.recorder.add_fault(self.name, "bench pause")
                self.session.sleep(self._generator.uniform(0.1, 2))

    def repair_stores(self) -> None:
        programs.read_output([BENCH, "results", "repair", *_format_options(self.locations)])

    def read_back(self, *locations: str, is_repaired: bool = False) -> None:
        """Records the rows at `locations`, by default the client's, and each run's verdict.

        With `is_repaired`, no store has lost data since the last repair.
        """
        locations = locations or self.locations
        options = _format_options(locations)
        rows = read_rows(locations)
        command = [BENCH, "results", "list", "--json", "--last", _MAX_LISTED_RUNS]
        runs = json.loads(programs.read_output([*command, *options]))
        verdicts = {run["run_id"]: run["verdict"] for run in runs}
        if len(runs) == _MAX_LISTED_RUNS:
            for run_id in {row["key"][0] for row in rows} - verdicts.keys():
                command = [BENCH, "results", "show", run_id, "--json", *options]
                verdicts[run_id] = json.loads(programs.read_output(command, check=False))["verdict"]
        self.session.recorder.add_event(
            "read_back",
            self.name,
            rows=rows,
            verdicts=verdicts,
            min_store_count=len(locations) // 2 + 1 if is_repaired else 1,
        )

    def _read_log(self, process: programs.Process, fault: Fault | None) -> None:
        assert process.stderr
        recorder = self.session.recorder
        fault_sequence = self._generator.randrange(3)
        run_id = None
        last_line = ""
        for last_line in process.stderr:
            if match := _ACKNOWLEDGEMENT.search(last_line):
                run_id = match[1]
                shard, sequence, checksum = map(int, match.groups()[1:])
                # The fault is not delayed by the sync of the event.
                if fault and sequence == fault_sequence:
                    fault(process)
                key = [run_id, shard, sequence]
                recorder.add_event("acknowledgement", self.name, key=key, checksum=checksum)
                self.acknowledged_count += 1
        recorder.add_event(
            "bench_exit", self.name, run_id=run_id, exit_code=process.wait(), last_line=last_line
        )
