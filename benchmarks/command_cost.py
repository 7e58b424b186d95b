"""Measures the time and memory of a built program."""

import subprocess
from pathlib import Path

from programs import Measurement, build_command, measure_command

ROUND_COUNT = 3
COST_HEADING = f"Output discarded, median (minimum to maximum) of {ROUND_COUNT} runs:"


def print_runs(name: str, runs: list[Measurement]) -> Measurement:
    """Prints one line, and returns the median run."""
    runs = sorted(runs)
    median = runs[len(runs) // 2]
    print(
        f"  {name:48} {median.wall_seconds:.3f} s ({runs[0].wall_seconds:.3f} to "
        f"{runs[-1].wall_seconds:.3f}), {median.cpu_seconds:.2f} CPU s, {median.memory_mib:.0f} MiB"
    )
    return median


def print_cost(name: str, directory: Path, program: str, *arguments: object) -> Measurement:
    """Runs `program` in `directory`, prints one line, and returns the median run."""
    command = build_command(program, *arguments)
    runs = [
        measure_command(command, cwd=directory, stdout=subprocess.DEVNULL)
        for _ in range(ROUND_COUNT)
    ]
    return print_runs(name, runs)
