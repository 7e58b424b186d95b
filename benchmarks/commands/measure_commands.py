"""Prints the time and memory of each command on a small and a large input.

The benchmarks audit, captures and fleet cover audit, restamp, the merge of captures, and fleet.
"""

import argparse
import contextlib
import shutil
import statistics
import subprocess
import tempfile
import time
import timeit
from collections.abc import Iterator
from pathlib import Path

import curlew
from command_cost import COST_HEADING, ROUND_COUNT, print_cost, print_runs
from curlew_daemon import Host, start_local_servers
from programs import (
    SOURCE_DIRECTORY,
    build_command,
    measure_command,
    read_cpu_seconds,
    start_program,
    wait_until,
)

CALL_COUNT = 200_000
START_NS = 1_700_000_010 * 10**9
IDLE_WINDOW_SECONDS = 2


def get_scenario_path(name: str) -> Path:
    return SOURCE_DIRECTORY / "scenarios" / f"{name}.toml"


def write_output(path: Path, program: str, *arguments: object) -> None:
    with path.open("w") as output:
        measure_command(build_command(program, *arguments), cwd=path.parent, stdout=output)


@contextlib.contextmanager
def start_host(directory: Path, server_count: int) -> Iterator[Host]:
    with start_local_servers(server_count) as addresses:
        host = Host(directory, addresses)
        with host.start_daemon(stderr=subprocess.DEVNULL):
            host.wait_for_sync()
            yield host


def measure_queries(directory: Path, is_large: bool) -> None:
    server_count, survey_count = (16, 4000) if is_large else (3, 2)
    with start_host(directory, server_count) as host:
        control = ("curlewctl", "--runtime-dir", host.runtime_directory)
        for name in ("now", "status", "sources", "wait-sync", "metrics"):
            print_cost(f"{name}, {server_count} servers", directory, *control, name)
        label = f"check-config, {server_count} servers"
        print_cost(label, directory, *control, "check-config", host.config_path)
        clock = curlew.Clock(host.runtime_directory)
        for name, function in (("time.time_ns", time.time_ns), ("Clock.now", clock.now)):
            seconds = statistics.median(timeit.repeat(function, number=CALL_COUNT))
            print(f"  Python {name:41} {seconds / CALL_COUNT * 1e9:.0f} ns")
    # A survey takes its --duration, so only the combination of its outputs is timed.
    with start_local_servers(server_count) as addresses:
        survey = ("survey", "--json", "--duration=12s", Host(directory, addresses).config_path)
        write_output(directory / "survey.json", "curlewctl", *survey)
    names = [f"{index}.json" for index in range(survey_count)]
    for name in names:
        shutil.copy(directory / "survey.json", directory / name)
    label = f"combine-surveys, {survey_count:,} hosts"
    print_cost(label, directory, "curlewctl", "combine-surveys", *names)


def measure_replay(directory: Path, is_large: bool) -> None:
    name, duration = ("realistic/tcp-sawtooth", "48h") if is_large else ("cold-start", "10m")
    trace = ("trace", get_scenario_path(name), "--host=1", "--duration", duration, "--seed=61")
    print_cost(f"trace, {duration}", directory, "curlew-bench", *trace)
    path = directory / "trace.csv"
    write_output(path, "curlew-bench", *trace, "--format=replay")
    with path.open() as rows:
        row_count = sum(1 for _ in rows)
    print_cost(f"replay, {row_count:,} rows", directory, "curlewctl", "replay", path)


def generate_sources(directory: Path, source_count: int, rate: float, duration_s: int) -> None:
    """Writes the published directories 0, 1, ... of uneven sources."""
    workload = ("--source-count", source_count, "--rate", rate, "--start-ns", START_NS, "--seed=61")
    options = ("--local-count", source_count, f"--duration={duration_s}s", "--threads=8")
    command = build_command("stream_load", *workload, "generate", directory, *options)
    measure_command(command, stdout=subprocess.DEVNULL)


def measure_stream(directory: Path, is_large: bool) -> None:
    source_count, rate, duration_s = (700, 5e5, 100) if is_large else (3, 1e3, 5)
    size = f"{source_count} hosts, {rate * duration_s:,.0f} events"
    generate_sources(directory, source_count, rate, duration_s)
    (directory / "sources.txt").write_text(
        "".join(f"host{index} {directory}/{index}\n" for index in range(source_count))
    )
    limits = ("--from", START_NS, "--to", START_NS + duration_s * 10**9)
    stream = build_command("curlewctl", "stream", "--sources=sources.txt", "--output-dir=slices")
    runs = []
    for _ in range(ROUND_COUNT):
        shutil.rmtree(directory / "slices", ignore_errors=True)
        runs.append(measure_command([*stream, *map(str, limits)], cwd=directory))
    print_runs(f"stream, {size}", runs)
    stamp_paths = [path.relative_to(directory) for path in directory.glob("*/*.stamps")]
    for name in ("npy", "csv"):
        for command in (("follow", "--merger=slices", *limits), ("merge", *stamp_paths)):
            label = f"{command[0]} to {name}, {size}"
            print_cost(label, directory, "curlewctl", *command, "--format", name, "--no-header")
    list_merged = ("list-merged", "0", "--source=host0", "--merger=slices", "--copies=1")
    print_cost(f"list-merged, {duration_s} s", directory, "curlewctl", *list_merged)


def measure_publisher(directory: Path, is_large: bool) -> None:
    """A publisher does not exit, so this measures its CPU time until it is idle, and then after."""
    rate, duration_s = (2e5, 3600) if is_large else (1e3, 5)
    generate_sources(directory, 1, rate, duration_s)
    index_directory = directory / "0/curlew-index"
    shutil.rmtree(index_directory)
    with (
        start_host(directory, 3) as host,
        start_program(
            *("curlewctl", "--runtime-dir", host.runtime_directory),
            *("publish", index_directory.parent, "--since=2023-01-01"),
        ) as publisher,
    ):
        wait_until((index_directory / "listing").exists, "the first listing")
        cpu_seconds, core_share = 0.0, 1.0
        while core_share > 0.02:
            cpu_seconds = read_cpu_seconds(publisher.pid)
            time.sleep(IDLE_WINDOW_SECONDS)
            core_share = (read_cpu_seconds(publisher.pid) - cpu_seconds) / IDLE_WINDOW_SECONDS
    label = f"publish, {rate * duration_s:,.0f} events"
    print(f"  {label:48} {cpu_seconds:.3f} CPU s, then {core_share:.2%} of a core")


def measure_searches(directory: Path, is_large: bool) -> None:
    scenario = get_scenario_path("realistic/ecmp-packet")
    count = 64 if is_large else 3
    for name, *arguments in (
        (f"swarm, {count} scenarios", "swarm", "--count", count, "--seed=61"),
        (f"tune, {count} trials", "tune", scenario, "--steps=2", "--trials", count),
        (f"ablate, {count} hosts", "ablate", scenario, "--hosts", count),
    ):
        print_cost(str(name), directory, "curlew-bench", *arguments)


def measure_advice(directory: Path, is_large: bool) -> None:
    options = () if is_large else ("--hosts=3", "--duration=5m")
    label = f"advise, {'default-site' if is_large else '3 hosts, 5m'}"
    scenario = get_scenario_path("realistic/default-site")
    print_cost(label, directory, "curlew-bench", "advise", scenario, *options)


def measure_results(directory: Path, is_large: bool) -> None:
    host_count = 4000 if is_large else 16
    simulate = ("simulate", get_scenario_path("route-flaps"), "--hosts", host_count, "--seed=61")
    print_cost(f"simulate, {host_count:,} hosts", directory, "curlew-bench", *simulate)
    for name in ("report", "results list", "results show", "results export"):
        print_cost(f"{name}, {host_count:,} hosts", directory, "curlew-bench", *name.split())
    for name, *arguments in (("repair",), ("deliver", "curlew-results.db", "--results=copy.db")):
        command = build_command("curlew-bench", "results", name, *arguments)
        runs = []
        for _ in range(ROUND_COUNT):
            for path in directory.glob("copy.db*"):
                path.unlink()
            runs.append(measure_command(command, cwd=directory, stdout=subprocess.DEVNULL))
        print_runs(f"results {name}, {ROUND_COUNT} such runs", runs)


GROUPS = {
    "queries": measure_queries,
    "replay": measure_replay,
    "stream": measure_stream,
    "publish": measure_publisher,
    "searches": measure_searches,
    "advise": measure_advice,
    "results": measure_results,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("groups", nargs="*", metavar="|".join(GROUPS), default=list(GROUPS))
    groups = parser.parse_args().groups
    if unknown_groups := set(groups) - GROUPS.keys():
        parser.error(f"unknown group {unknown_groups.pop()}")
    print(COST_HEADING)
    for group in groups:
        for is_large in (False, True):
            with tempfile.TemporaryDirectory(prefix="curlew-commands-") as directory:
                GROUPS[group](Path(directory), is_large)


if __name__ == "__main__":
    main()
