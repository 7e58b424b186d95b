"""Runs curlewctl merge and sort -m alternately, and prints the ratios against their targets."""

import os
import resource
import subprocess
import sys
import tempfile
from pathlib import Path

from programs import Measurement, build_command, measure_command, run_program
from targets import format_target

ROUND_COUNT = 3
TARGET_RATIO = 5
TARGET_MEMORY_MIB = 512


def measure_merge(command: list[str], directory: Path, descriptor_limit: int) -> Measurement:
    return measure_command(
        ["prlimit", f"--nofile={descriptor_limit}", *command],
        cwd=directory,
        stdout=subprocess.DEVNULL,
        env={**os.environ, "LC_ALL": "C"},
    )


def measure_all(directory: Path) -> dict[str, list[Measurement]]:
    binary_names, text_names = (
        sorted(path.name for path in directory.glob(pattern)) for pattern in ("*.bin", "*.csv")
    )
    max_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    batch_size = max(2, min(len(text_names), max_limit - 16))
    # The times have equal length, so sort can use its fastest comparison: bytes, with no key.
    commands = {
        "merge, binary": (build_command("curlewctl", "merge", *binary_names), 1024),
        "merge, CSV": (build_command("curlewctl", "merge", *text_names), 1024),
        "sort -m": (["sort", "-m", *text_names], max_limit),
        "sort -m, one pass": (["sort", "-m", f"--batch-size={batch_size}", *text_names], max_limit),
    }
    results: dict[str, list[Measurement]] = {name: [] for name in commands}
    for _ in range(ROUND_COUNT):
        for name, (command, descriptor_limit) in commands.items():
            results[name].append(measure_merge(command, directory, descriptor_limit))
    return results


def print_results(results: dict[str, list[Measurement]]) -> None:
    medians = {name: sorted(runs)[ROUND_COUNT // 2] for name, runs in results.items()}
    print(f"Output discarded, median (minimum to maximum) of {ROUND_COUNT} runs:")
    for name, runs in results.items():
        print(
            f"  {name:18} {medians[name].wall_seconds:6.2f} s ({min(runs).wall_seconds:.2f} to "
            f"{max(runs).wall_seconds:.2f}), {medians[name].cpu_seconds:.1f} CPU seconds"
        )
    for name in ("merge, binary", "merge, CSV"):
        ratio, one_pass_ratio = (
            medians[sort_name].wall_seconds / medians[name].wall_seconds
            for sort_name in ("sort -m", "sort -m, one pass")
        )
        memory_mib = max(run.memory_mib for run in results[name])
        print(
            f"{name}: {ratio:.1f} times as fast as sort -m "
            f"{format_target(ratio, '>=', TARGET_RATIO)}, "
            f"{one_pass_ratio:.1f} times the one-pass sort, {memory_mib:.0f} MiB "
            f"{format_target(memory_mib, '<=', TARGET_MEMORY_MIB)}"
        )


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="curlew-merge-") as directory:
        generator = run_program("stamp_file_generator", directory, *sys.argv[1:])
        if generator.returncode != 0:
            sys.exit(generator.stderr)
        print_results(measure_all(Path(directory)))


if __name__ == "__main__":
    main()
