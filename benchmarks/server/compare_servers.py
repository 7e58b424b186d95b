"""Loads chronyd and curlew-server alternately, and prints the ratios against their targets."""

import contextlib
import json
import os
import statistics
import tempfile
from pathlib import Path

from chrony import build_server_directives, start_chronyd
from curlew_daemon import Host
from curlew_server import start_curlew_server
from programs import find_free_port, read_cpu_seconds, run_program
from targets import format_target

ROUND_COUNT = 3
# A generator thread does the same system calls as a server thread, so the generator needs more.
GENERATOR_THREAD_COUNT = min(6, max(1, len(os.sched_getaffinity(0)) // 2))
TARGET_RATIO = 2

LoadResult = dict[str, float]


def run_load(process_id: int, port: int, *arguments: str) -> LoadResult:
    start_cpu_seconds = read_cpu_seconds(process_id)
    process = run_program(
        "ntp_load_generator", "--port", port, "--threads", GENERATOR_THREAD_COUNT, *arguments
    )
    process.check_returncode()
    result: LoadResult = json.loads(process.stdout)
    cpu_seconds = read_cpu_seconds(process_id) - start_cpu_seconds
    result["replies_per_cpu_second"] = result["reply_count"] / cpu_seconds
    return result


def compute_median(results: list[LoadResult], key: str) -> float:
    return statistics.median(result[key] for result in results)


def compare_throughput(servers: dict[str, tuple[int, int]], mode: str, *arguments: str) -> None:
    results: dict[str, list[LoadResult]] = {name: [] for name in servers}
    for _ in range(ROUND_COUNT):
        for name, (process_id, port) in servers.items():
            results[name].append(run_load(process_id, port, "--duration", "2s", *arguments))

    print(f"{mode} mode, median (minimum to maximum) of {ROUND_COUNT} runs:")
    for name, runs in results.items():
        rates = [run["replies_per_second"] for run in runs]
        print(
            f"  {name:26} {statistics.median(rates):9,.0f}/s ({min(rates):,} to {max(rates):,}), "
            f"{compute_median(runs, 'replies_per_cpu_second'):,.0f} per CPU second, transmit "
            f"timestamp {compute_median(runs, 'median_transmit_error_us'):.1f} us early, "
            f"{sum(run['lost_count'] for run in runs)} lost or invalid"
        )
    total_ratio, core_ratio = (
        compute_median(results[name], key) / compute_median(results["chronyd"], key)
        for name, key in [
            ("curlew-server", "replies_per_second"),
            ("curlew-server --threads 1", "replies_per_cpu_second"),
        ]
    )
    verdict = format_target(total_ratio, ">=", TARGET_RATIO)
    print(f"  requests/s over chronyd: {total_ratio:.2f} {verdict}")
    print(f"  per core over chronyd: {core_ratio:.2f}")


def compare_lockstep_loss(servers: dict[str, tuple[int, int]]) -> None:
    print("4,000 hosts polling in step, 5 polls each:")
    for name, (process_id, port) in servers.items():
        lost_count = run_load(process_id, port, "--lockstep", "--duration", "5s")["lost_count"]
        verdict = "" if name == "chronyd" else " " + format_target(lost_count, "<=", 0)
        print(f"  {name:26} {lost_count} lost{verdict}")


def start_relay(stack: contextlib.ExitStack) -> tuple[int, int]:
    """Returns the process ID and the port of a synchronized relay's server."""
    origin = stack.enter_context(start_curlew_server("--local", "--threads", 1))
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    host = Host(directory, [f"127.0.0.1:{origin.port}"], 'relay = true\nlog_level = "warn"')
    stack.enter_context(host.start_daemon())
    host.wait_for_rate()
    server = stack.enter_context(
        start_curlew_server("--relay", host.runtime_directory, "--single-link")
    )
    return server.process.pid, server.port


def main() -> None:
    with contextlib.ExitStack() as stack:
        port = find_free_port()
        # The default client log holds only 4,096 interleaved clients, which leaves no margin.
        chronyd = stack.enter_context(
            start_chronyd(*build_server_directives(port), "clientloglimit 16777216")
        )
        servers = {"chronyd": (chronyd.process_id, port)}
        for name in ["curlew-server --threads 1", "curlew-server"]:
            server = stack.enter_context(
                start_curlew_server("--local", "--single-link", *name.split()[1:])
            )
            servers[name] = (server.process.pid, server.port)
        servers["curlew-server --relay"] = start_relay(stack)
        compare_throughput(servers, "Basic")
        compare_throughput(servers, "Interleaved", "--interleaved")
        compare_lockstep_loss(servers)


if __name__ == "__main__":
    main()
