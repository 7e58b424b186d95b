"""Runs this build and the previous release alternately, and prints their ratios."""

import argparse
import json
import os
import re
import resource
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from programs import PROGRAM_DIRECTORY, SOURCE_DIRECTORY, run_program
from targets import Relation, format_target

ROUND_COUNT = 3
HOSTS_PER_CORE = 16
TIMEOUT_SECONDS = 4 * 3600
SCENARIO_DIRECTORY = SOURCE_DIRECTORY / "scenarios"

# A figure without an entry for the previous release must not regress beyond the noise.
DEFAULT_MAX_RATIO = 1.1
MAX_RATIOS = {
    "0.5.0": {
        "storm, cold": 0.333,
        "storm, from a snapshot": 0.1,
        "storm-realistic-short, from a snapshot": 0.02,
        # The next three are the times of release 0.4.0 (journal/audit-speed.md).
        "audit, no violation": 0.25,
        "audit, sawtooth": 0.8,
        "convert_system_time": 0.625,
    }
}

# The name, the reader of a score, and the target.
Figure = tuple[str, Callable[[Any], Any], Relation, float]
LONGEST_WAIT: Figure = (
    "longest wait at a server, ms",
    lambda score: max(queue["max_wait_us"] for queue in score["server_queues"]) / 1000,
    "<=",
    20,
)
SHARE_WITHIN_TARGET: Figure = ("within 50 us", lambda score: score["within_target"], ">=", 0.999)
FIRST_ANSWER: Figure = ("median first answer, s", lambda score: score["resync_s"]["p50"], "<=", 1)
SCALE_CASES: list[tuple[str, list[str], Figure]] = [
    ("congestion-100000-5us", ["--hosts=40"], LONGEST_WAIT),
    ("overload-400000-5us", [], SHARE_WITHIN_TARGET),
    ("overload-40000-50us", ["--hosts=40"], SHARE_WITHIN_TARGET),
    ("reboot-100000-5us", [], FIRST_ANSWER),
]

Measure = Callable[[], float]


def format_samples(samples: list[float]) -> str:
    return f"{statistics.median(samples):.3g} ({min(samples):.3g} to {max(samples):.3g})"


class Comparison:
    def __init__(self, release_directory: Path, scratch_directory: Path, host_count: int) -> None:
        self.version = release_directory.name
        self.old_programs = release_directory / "build/bin"
        self.directory = scratch_directory
        self.host_count = host_count

    def run_command(self, program: Path, *arguments: object) -> subprocess.CompletedProcess[str]:
        # The previous release cannot open a result store of this build.
        for path in self.directory.glob("curlew-results.db*"):
            path.unlink()
        return run_program(program, *arguments, cwd=self.directory, timeout=TIMEOUT_SECONDS)

    def measure_cpu_seconds(self, program: Path, *arguments: object, message: str = "") -> float:
        """One of the outputs must contain `message`. Exit code 1 with output is only a verdict."""
        before = resource.getrusage(resource.RUSAGE_CHILDREN)
        result = self.run_command(program, *arguments)
        after = resource.getrusage(resource.RUSAGE_CHILDREN)
        has_message = message in result.stderr or message in result.stdout
        if result.returncode not in (0, 1) or not result.stdout or not has_message:
            sys.exit(f"{program} exited with code {result.returncode}: {result.stderr}")
        return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime

    def print_ratios(self, unit: str, measure_old: Measure, measures: dict[str, Measure]) -> None:
        functions = [measure_old, *measures.values()]
        rounds = [[measure() for measure in functions] for _ in range(ROUND_COUNT)]
        old_samples, *new_samples = [list[float](row) for row in zip(*rounds, strict=True)]
        for name, samples in zip(measures, new_samples, strict=True):
            ratio = statistics.median(samples) / statistics.median(old_samples)
            max_ratio = MAX_RATIOS.get(self.version, {}).get(name, DEFAULT_MAX_RATIO)
            print(
                f"{name}, {unit}: {format_samples(old_samples)} in {self.version}, now "
                f"{format_samples(samples)}; ratio {ratio:.3f} "
                f"{format_target(ratio, '<=', max_ratio)}"
            )

    def measure_saving_run(self, *arguments: object) -> float:
        for path in self.directory.glob("snapshots/*"):
            path.unlink()
        return self.measure_cpu_seconds(
            PROGRAM_DIRECTORY / "curlew-bench", *arguments, message="saved the warmup"
        )

    def compare_simulation(self) -> None:
        for name in ("storm", "storm-realistic-short"):
            cold = ("simulate", SCENARIO_DIRECTORY / f"{name}.toml", f"--hosts={self.host_count}")
            cached = (*cold, "--snapshot-dir=snapshots")
            self.print_ratios(
                f"{self.host_count} hosts, CPU s",
                partial(self.measure_cpu_seconds, self.old_programs / "curlew-bench", *cold),
                {
                    f"{name}, cold": partial(self.measure_saving_run, *cached),
                    f"{name}, from a snapshot": partial(
                        self.measure_cpu_seconds,
                        PROGRAM_DIRECTORY / "curlew-bench",
                        *cached,
                        message="loaded the warmup",
                    ),
                },
            )

    def compare_scale(self) -> None:
        """These figures are in virtual time, so one run of each build gives them exactly."""
        for name, options, (figure_name, read_figure, relation, target) in SCALE_CASES:
            path = SCENARIO_DIRECTORY / "scale" / f"{name}.toml"
            arguments = ("simulate", path, "--declare=0.94", "--json", *options)
            old, new = (
                self.run_command(programs / "curlew-bench", *arguments)
                for programs in (self.old_programs, PROGRAM_DIRECTORY)
            )
            if not new.stdout:
                sys.exit(new.stderr)
            old_value = read_figure(json.loads(old.stdout)) if old.stdout else "refused"
            value = read_figure(json.loads(new.stdout))
            verdict = format_target(float("nan") if value is None else value, relation, target)
            print(f"{name}, {figure_name}: {old_value} in {self.version}, now {value} {verdict}")

    def compare_audit(self) -> None:
        """Both builds read one history, in the format of the previous release."""
        (self.directory / "host").mkdir()
        generator = self.old_programs / "history_generator"
        self.run_command(generator, "host", "--duration=720h").check_returncode()
        # The generated bound crosses 201 us in every second.
        for name, tolerance, verdict in (
            ("no violation", "1ms", "30d (100.000000%)\nOf which proved"),
            ("sawtooth", "201us", "above_tolerance"),
        ):
            arguments = ("audit", "--state-dir=host", f"--tolerance={tolerance}")
            measure_old, measure_new = (
                partial(
                    self.measure_cpu_seconds, programs / "curlewctl", *arguments, message=verdict
                )
                for programs in (self.old_programs, PROGRAM_DIRECTORY)
            )
            self.print_ratios("720 h, CPU s", measure_old, {f"audit, {name}": measure_new})

    def measure_conversion_ns(self, programs: Path) -> float:
        result = self.run_command(programs / "packet_timestamp_benchmark", "--packets=1000")
        if not (match := re.search(r"and convert_system_time\(\): (\d+) ns", result.stdout)):
            sys.exit(result.stdout + result.stderr)
        return float(match[1])

    def compare_conversion(self) -> None:
        self.print_ratios(
            "ns with clock_gettime",
            partial(self.measure_conversion_ns, self.old_programs),
            {"convert_system_time": partial(self.measure_conversion_ns, PROGRAM_DIRECTORY)},
        )


GROUPS = {
    "simulate": Comparison.compare_simulation,
    "scale": Comparison.compare_scale,
    "audit": Comparison.compare_audit,
    "convert": Comparison.compare_conversion,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("groups", nargs="*", metavar="|".join(GROUPS), default=list(GROUPS))
    parser.add_argument("--hosts", type=int, default=HOSTS_PER_CORE * len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    if unknown_groups := set(arguments.groups) - GROUPS.keys():
        parser.error(f"unknown group {unknown_groups.pop()}")
    release_directory = max(
        (SOURCE_DIRECTORY / "build/releases").iterdir(),
        key=lambda path: [int(part) for part in path.name.split(".")],
    )
    print(f"Median (minimum to maximum) of {ROUND_COUNT} alternating runs:")
    with tempfile.TemporaryDirectory(prefix="curlew-release-") as directory:
        comparison = Comparison(release_directory, Path(directory), arguments.hosts)
        for group in arguments.groups:
            GROUPS[group](comparison)


if __name__ == "__main__":
    main()
