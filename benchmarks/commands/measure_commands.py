"""Prints the time and memory of the commands that have no target, and of the Python binding."""

import statistics
import subprocess
import tempfile
import time
import timeit
from pathlib import Path

import curlew
from command_cost import COST_HEADING, print_cost
from curlew_daemon import Host, start_local_servers
from programs import SOURCE_DIRECTORY, build_command, measure_command

CALL_COUNT = 200_000
SCENARIO_DIRECTORY = SOURCE_DIRECTORY / "scenarios"


def write_output(path: Path, program: str, *arguments: object) -> None:
    with path.open("w") as output:
        measure_command(build_command(program, *arguments), cwd=path.parent, stdout=output)


def measure_queries(directory: Path) -> None:
    with start_local_servers(6) as addresses:
        host = Host(directory, addresses)
        with host.start_daemon(stderr=subprocess.DEVNULL):
            host.wait_for_sync()
            for name in ("now", "status"):
                print_cost(
                    name, directory, "curlewctl", "--runtime-dir", host.runtime_directory, name
                )
            clock = curlew.Clock(host.runtime_directory)
            for name, function in (("time.time_ns", time.time_ns), ("Clock.now", clock.now)):
                seconds = statistics.median(timeit.repeat(function, number=CALL_COUNT))
                print(f"  Python {name:31} {seconds / CALL_COUNT * 1e9:.0f} ns")


def measure_replay(directory: Path, scenario_name: str) -> None:
    scenario_path = SCENARIO_DIRECTORY / f"{scenario_name}.toml"
    trace_path = directory / "trace.csv"
    write_output(trace_path, "curlew-bench", "trace", scenario_path, "--host=0", "--format=replay")
    with trace_path.open() as trace:
        row_count = sum(1 for _ in trace)
    print_cost(f"replay, {row_count:,} rows", directory, "curlewctl", "replay", trace_path)


def measure_results(directory: Path, host_count: int) -> None:
    scenario_path = SCENARIO_DIRECTORY / "storm.toml"
    write_output(
        directory / "log", "curlew-bench", "simulate", scenario_path, "--hosts", host_count
    )
    for name in ("report", "results show", "results export"):
        print_cost(f"{name}, {host_count:,} hosts", directory, "curlew-bench", *name.split())


def main() -> None:
    print(COST_HEADING)
    with tempfile.TemporaryDirectory(prefix="curlew-commands-") as directory_name:
        directory = Path(directory_name)
        measure_queries(directory)
        for scenario_name in ("cold-start", "storm"):
            measure_replay(directory, scenario_name)
        for host_count in (16, 4000):
            measure_results(directory, host_count)


if __name__ == "__main__":
    main()
