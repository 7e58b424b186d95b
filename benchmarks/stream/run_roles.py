"""Runs the roles of the live stream's benchmark, on one machine or on several.

Give every role the same workload, hosts and ports. `sources` and `output` serve until the timeout.
With --live, the machines' clocks must agree, and --start must leave time to start all roles.
A backlog with a future start is written in advance, so its times exclude the mergers' handshakes.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import json
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from merger_monitor import MergerMonitor
from programs import (
    Process,
    build_command,
    start_process,
    start_program,
    stop_process,
)
from stream_servers import build_server_block, get_client_options, make_certificates, start_nginx
from targets import format_target

BACKLOG_START = 1_700_000_010
# For each generator process. A live source keeps five descriptors open.
MAX_LIVE_SOURCE_COUNT = 2000
# A merger starts a slice this long after the first multiple of the step that follows its end.
START_DELAY_SECONDS = 0.18
WATERMARK_STEP_SECONDS = 0.5
Options = argparse.Namespace


class Merger(NamedTuple):
    process: Process
    monitor: MergerMonitor
    start_seconds: float  # Unix time of its first possible job.


def get_time_ns(options: Options, elapsed_seconds: float) -> int:
    return int(options.start * 10**9 + round(elapsed_seconds * 10**9))


def list_workload_options(options: Options) -> list[object]:
    return [
        *("--source-count", options.source_count, "--rate", options.rate),
        *("--start-ns", get_time_ns(options, 0), "--seed", options.seed),
    ]


def get_sources(options: Options, host_index: int) -> range:
    """Each source has its own port on its host, and so its own connection."""
    count, host_count = options.source_count, len(options.source_hosts)
    return range(host_index * count // host_count, (host_index + 1) * count // host_count)


def write_source_list(options: Options, index: int) -> Path:
    path: Path = options.data / f"sources{index}.txt"
    path.write_text(
        "".join(
            f"host{source:04} https://{host}:{options.source_port + offset}/\n"
            for host_index, host in enumerate(options.source_hosts)
            for offset, source in enumerate(get_sources(options, host_index))
        )
    )
    return path


def list_merger_options(options: Options) -> list[object]:
    urls = [
        f"--merger=https://{host}:{options.merger_port + index}/"
        for index, host in enumerate(options.merger_hosts)
    ]
    return [*urls, *get_client_options(options.certificates)]


@contextlib.contextmanager
def serve_sources(options: Options, index: int) -> Iterator[None]:
    """A backlog is complete when this yields. A restart continues the files."""
    sources = get_sources(options, index)
    root = options.data / f"hosts{index}"
    ports = range(options.source_port, options.source_port + len(sources))
    addresses = [f"{options.listen}:{port}" for port in ports]
    block = build_server_block("stamps", root / "$server_port", addresses, options.certificates)
    group_size = MAX_LIVE_SOURCE_COUNT if options.live else len(sources)
    offsets = range(0, len(sources), group_size)

    def start_generator(offset: int) -> contextlib.AbstractContextManager[Process]:
        return start_program(
            *("stream_load", *list_workload_options(options), "generate", root),
            *("--first-source", sources[offset], "--first-name", ports[offset]),
            *("--local-count", min(group_size, len(sources) - offset)),
            *("--duration", f"{options.duration}s", *(["--live"] if options.live else [])),
            *("--threads", math.ceil(options.generator_threads / len(offsets))),
        )

    with contextlib.ExitStack() as stack:
        nginx_directory = options.data / f"hosts{index}-nginx"
        stack.enter_context(
            start_nginx(nginx_directory, block, ("127.0.0.1", ports[-1]), options.workers)
        )
        generators = [stack.enter_context(start_generator(offset)) for offset in offsets]
        if not options.live and generators[0].wait(options.timeout) != 0:
            raise RuntimeError("the generator failed")
        yield


def serve_output(options: Options, index: int) -> contextlib.AbstractContextManager[Process]:
    port = options.merger_port + index
    root = options.data / f"merger{index}"
    block = build_server_block("stream", root, [f"{options.listen}:{port}"], options.certificates)
    return start_nginx(options.data / f"merger{index}-nginx", block, ("127.0.0.1", port), 2)


def list_merger_cores(options: Options, index: int) -> list[int]:
    """With --pin, the mergers have the first cores, and a slow one uses half of its share."""
    count = options.threads // 2 if index == options.slow_merger else options.threads
    return sorted(os.sched_getaffinity(0))[index * options.threads :][:count]


def start_merger(options: Options, index: int) -> Merger:
    metrics_port = options.merger_port + len(options.merger_hosts) + index
    command = build_command(
        *("curlewctl", "stream", "--sources", write_source_list(options, index)),
        *("--output-dir", options.data / f"merger{index}", "--index", index),
        *("--from", get_time_ns(options, 0), "--to", get_time_ns(options, options.duration)),
        *("--slice-length", f"{options.slice_length}s", "--threads", options.threads),
        *("--metrics-listen", f"127.0.0.1:{metrics_port}"),
        *list_merger_options(options),
        *options.merger_option,
    )
    if options.pin:
        command = ["taskset", "-c", ",".join(map(str, options.merger_cores[index])), *command]
    process = start_process(command)
    steps = math.ceil(options.slice_length / WATERMARK_STEP_SECONDS)
    due_seconds = options.start + steps * WATERMARK_STEP_SECONDS + START_DELAY_SECONDS
    start_seconds = max(due_seconds, time.time())
    return Merger(process, MergerMonitor(process.pid, metrics_port), start_seconds)


def wait_for_merger(options: Options, merger: Merger) -> dict[str, float]:
    while not (result := os.wait4(merger.process.pid, os.WNOHANG))[0]:
        if time.time() > merger.start_seconds + options.timeout:
            merger.process.kill()
        time.sleep(0.01)
    merger.process.returncode = os.waitstatus_to_exitcode(result[1])
    if merger.process.returncode != 0:
        raise RuntimeError(f"the merger exited with code {merger.process.returncode}")
    return {
        "exit_s": round(time.time() - merger.start_seconds, 2),
        "cpu_s": round(result[2].ru_utime + result[2].ru_stime, 2),
        "memory_mib": result[2].ru_maxrss // 1024,
        **merger.monitor.summarize_run(merger.start_seconds),
    }


def check_interval(options: Options, from_ns: int, to_ns: int) -> Any:
    follow_command = [
        *("curlewctl", "follow", *list_merger_options(options), "--from", from_ns, "--to", to_ns),
        *("--format", "npy", "--no-header"),
    ]
    check_command = [
        *list_workload_options(options),
        "check",
        "--from-ns",
        from_ns,
        "--to-ns",
        to_ns,
    ]
    with start_program(*map(str, follow_command), stdout=subprocess.PIPE) as reader:
        output = subprocess.check_output(
            build_command("stream_load", *check_command),
            stdin=reader.stdout,
            timeout=options.timeout,
        )
        if reader.wait() != 0:
            raise RuntimeError("the reader failed")
    return json.loads(output)


def check_stream(options: Options) -> dict[str, float]:
    """Checks every event. Several readers, and their machines, take the slices in turn."""
    is_split = options.readers * options.reader_host_count > 1
    count = round(options.duration / options.slice_length) if is_split else 1
    times_ns = [
        get_time_ns(options, options.duration * index / count) for index in range(count + 1)
    ]
    share = slice(options.index, None, options.reader_host_count)
    with concurrent.futures.ThreadPoolExecutor(options.readers) as pool:
        results = list(
            pool.map(check_interval, [options] * count, times_ns[share], times_ns[1:][share])
        )
    counts: collections.Counter[int] = collections.Counter()
    for result in results:
        counts.update({int(key): value for key, value in result["counts_by_latency_ms"].items()})
    report: dict[str, float] = {"checked_event_count": counts.total()}
    running_count = 0
    is_timed = options.live or options.kill_after
    for latency_ms, event_count in sorted(counts.items()) if is_timed else []:
        running_count += event_count
        for name, fraction in (("p50", 0.5), ("p99", 0.99), ("max", 1)):
            if running_count >= fraction * counts.total():
                report.setdefault(f"latency_{name}_s", latency_ms / 1000)
    return report


def measure_retrieval(options: Options) -> None:
    command = build_command(
        "stream_load",
        *(*list_workload_options(options), "fetch"),
        *("--sources", write_source_list(options, 0), *get_client_options(options.certificates)),
        *("--slice-length", f"{options.slice_length}s", "--duration", f"{options.duration}s"),
    )
    subprocess.run(command, check=True, timeout=options.timeout)


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0, unix_seconds - time.time()))


def hide_source(options: Options) -> float:
    """Makes the first source unreachable for --away-for, and returns the time of its return."""
    directory = options.data / "hosts0" / str(options.source_port)
    sleep_until(options.start - 1)
    hidden_directory = directory.rename(directory.with_name("hidden"))
    sleep_until(options.start + options.away_for)
    hidden_directory.rename(directory)
    return time.time()


def print_figures(
    options: Options, report: dict[str, float], summaries: list[dict[str, float]]
) -> None:
    print(*map(json.dumps, [*summaries, report]), sep="\n")
    if options.live or options.kill_after:
        cpu_seconds = summaries[0]["cpu_s"] - summaries[0]["start_cpu_s"]
        share = cpu_seconds / options.duration / options.threads
        latency = report["latency_p99_s"]
        target = format_target(latency, "<=", 5 if options.kill_after else 2)
        print(f"merger 0 used {share:.0%} of its threads; latency p99 {latency} s {target}")
        return
    million_count = report["checked_event_count"] / 1e6
    seconds = max(summary["exit_s"] for summary in summaries)
    cpu_seconds = sum(summary["cpu_s"] for summary in summaries)
    job_cpu_seconds = cpu_seconds - sum(summary["start_cpu_s"] for summary in summaries)
    rate = million_count / cpu_seconds
    print(f"finished in {seconds} s: {million_count / seconds:.1f} million events a second")
    print(f"{million_count / job_cpu_seconds:.1f} million a core-second without the start")
    print(f"{rate:.1f} million events a core-second {format_target(rate, '>=', 40)}")


def run_locally(options: Options) -> None:
    indexes = range(len(options.merger_hosts))
    with contextlib.ExitStack() as stack, concurrent.futures.ThreadPoolExecutor(1) as pool:
        options.data = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.data)))
        options.certificates = options.data / "certificates"
        make_certificates(options.certificates)
        servers = [stack.enter_context(serve_output(options, index)) for index in indexes]
        stack.enter_context(serve_sources(options, 0))
        mergers = [start_merger(options, index) for index in indexes]
        if options.live or options.kill_after:
            sleep_until(options.start)
            reading = pool.submit(check_stream, options)
        if options.away_for:
            return_seconds = hide_source(options)
        if options.kill_after:
            sleep_until(options.start + options.kill_after)
            stop_process(mergers.pop().process)
            os.killpg(servers.pop().pid, signal.SIGKILL)
        summaries = [wait_for_merger(options, merger) for merger in mergers]
        report = reading.result() if options.live or options.kill_after else check_stream(options)
    print_figures(options, report, summaries)
    if options.away_for:
        samples = [merger.monitor.find_last_change("revisions_total") for merger in mergers]
        ratio = (max(sample.unix_seconds for sample in samples) - return_seconds) / options.away_for
        print(f"revisions took {ratio:.3f} times the absence {format_target(ratio, '<=', 0.1)}")


def parse_options() -> Options:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("role", choices=["local", "certificates", "sources", "output", "merge", "read", "fetch"])
    add("--index", type=int, default=0, help="of this machine among the hosts of its role")
    add("--source-hosts", nargs="+", default=["127.0.0.1"])
    add("--merger-hosts", nargs="+")
    add("--merger-count", type=int, default=1, help="on this machine, without --merger-hosts")
    add("--listen", default="127.0.0.1", help="0.0.0.0 for several machines")
    add("--source-port", type=int, default=11000, help="of each host's first source")
    add("--merger-port", type=int, default=15001, help="the first of two for each merger")
    add("--certificates", type=Path, help="directory, which the role `certificates` fills")
    add("--data", type=Path, default=Path(tempfile.gettempdir()), help="directory")
    add("--timeout", type=float, default=500, help="seconds")
    add("--source-count", type=int, default=4000)
    add("--rate", type=float, default=20e6, help="events a second of all sources together")
    add("--duration", type=float, default=10, help="seconds that the events span")
    add("--seed", type=int, default=1)
    add("--live", action="store_true", help="write in real time, instead of a backlog")
    add("--start", type=int, help="Unix seconds of the first event")
    add("--lead", type=int, help="seconds from now until the first event; 25 with --live")
    add("--slice-length", type=float, default=0.5, help="seconds")
    add("--threads", type=int, default=4, help="of a merger")
    add("--merger-option", action="append", default=[], help="passed to curlewctl stream")
    add("--generator-threads", type=int, default=8)
    add("--workers", type=int, default=4, help="of the sources' nginx")
    add("--readers", type=int, default=1, help="on each of their hosts")
    add("--reader-host-count", type=int, default=1)
    add("--pin", action="store_true", help="give each merger one core for each thread")
    add("--slow-merger", type=int, help="index of the merger that --pin gives half as many cores")
    add("--kill-after", type=float, help="seconds of load until `local` kills a merger")
    add("--away-for", type=float, help="seconds for which `local` hides a source of a backlog")
    options = parser.parse_args()
    lacks_start = options.live and not options.start
    if options.role != "local" and (lacks_start or not options.certificates):
        parser.error("this role needs --certificates, and --start with --live")
    lead = options.lead or (25 if options.live else None)
    if not (lead or options.start) and (options.kill_after or options.away_for):
        parser.error("--kill-after and --away-for need a future start: give --lead")
    options.start = options.start or (int(time.time()) + lead if lead else BACKLOG_START)
    options.merger_hosts = options.merger_hosts or ["127.0.0.1"] * options.merger_count
    options.data.mkdir(parents=True, exist_ok=True)
    return options


def reserve_merger_cores(options: Options) -> None:
    """Keeps this process and its other children off the mergers' cores."""
    indexes = range(len(options.merger_hosts))
    options.merger_cores = [list_merger_cores(options, index) for index in indexes]
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[len(indexes) * options.threads :])


def main() -> None:
    options = parse_options()
    # The exception ends the child processes.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    if options.pin:
        reserve_merger_cores(options)
    match options.role:
        case "local":
            run_locally(options)
        case "certificates":
            make_certificates(options.certificates, [*options.source_hosts, *options.merger_hosts])
        case "sources" | "output":
            serve = serve_sources if options.role == "sources" else serve_output
            with serve(options, options.index):
                print("ready", flush=True)
                time.sleep(options.timeout)
        case "merge":
            print(json.dumps(wait_for_merger(options, start_merger(options, options.index))))
        case "read":
            print(json.dumps(check_stream(options)))
        case "fetch":
            measure_retrieval(options)


if __name__ == "__main__":
    main()
