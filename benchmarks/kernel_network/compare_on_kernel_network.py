"""Runs curlewd and chronyd -x, on drifting oscillators, across links that TCP flows fill."""

import argparse
import contextlib
import json
import random
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

from oscillator import Oscillator, draw_rates_ppb
from programs import build_command
from services import (
    CHRONY_SETTINGS,
    Answer,
    ChronyService,
    CurlewService,
    declare_surveyed_delays,
    write_curlew_config,
)
from targets import format_target
from topology import (
    LOAD_CLIENT_ADDRESS,
    LOAD_SERVER_ADDRESS,
    SERVER_ADDRESSES,
    Namespace,
    build_multipath,
    build_single_path,
    read_line,
)

PROBE_INTERVAL_S = 0.2
TARGET_NS = 50_000
MIN_SURVEY_DURATION_S, MAX_SURVEY_DURATION_S = 10, 60

Score = dict[str, float | None]
Service = CurlewService | ChronyService


class Case(NamedTuple):
    iperf_options: str | None
    has_load_at_start: bool = False
    # Each host of a multipath case runs a survey before its daemons start.
    is_multipath: bool = False


CASES = {
    "idle": Case(None),
    "upload": Case("--congestion cubic"),
    "download": Case("--congestion cubic --reverse"),
    "both": Case("--congestion cubic --bidir"),
    "upload-bbr": Case("--congestion bbr"),
    "start-in-upload": Case("--congestion cubic", has_load_at_start=True),
    "multipath": Case("--congestion cubic", has_load_at_start=True, is_multipath=True),
}


def start_servers(namespace: Namespace, directory: Path) -> None:
    prefix = Oscillator(directory / "servers", [0]).command_prefix
    for address in SERVER_ADDRESSES:
        command = build_command("curlew-server", "--local", "--threads=1", "--max-error=1us")
        server = namespace.start_process(
            *prefix, *command, "--listen", address, stdout=subprocess.PIPE
        )
        if not read_line(server):
            raise RuntimeError(f"curlew-server did not start on {address}")
    iperf_command = ["iperf3", "--server", "--interval=0", "--forceflush"]
    read_line(
        namespace.start_process(*iperf_command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    )


def prepare_hosts(directory: Path, arguments: argparse.Namespace) -> dict[Path, Oscillator]:
    """Returns the oscillator of each host by its directory."""
    generator = random.Random(arguments.seed)
    second_count = MAX_SURVEY_DURATION_S + arguments.warmup + arguments.duration
    oscillators = {}
    for host_index in range(arguments.hosts):
        path = directory / str(host_index)
        oscillators[path] = Oscillator(path, draw_rates_ppb(generator, second_count))
        write_curlew_config(path / "curlew", arguments.set)
    return oscillators


def survey_hosts(namespace: Namespace, oscillators: dict[Path, Oscillator], warmup_s: int) -> float:
    """Returns the mean predicted share of bounds within the target."""
    duration_s = min(max(warmup_s // 2, MIN_SURVEY_DURATION_S), MAX_SURVEY_DURATION_S)

    def predict_share(path: Path) -> float:
        report = declare_surveyed_delays(namespace, oscillators[path], path / "curlew", duration_s)
        return float(report["predicted_share_within_target"])

    with ThreadPoolExecutor(len(oscillators)) as pool:
        return statistics.mean(pool.map(predict_share, oscillators))


def start_services(
    namespace: Namespace, oscillators: dict[Path, Oscillator]
) -> list[tuple[str, Service]]:
    """Returns the name and the service of each daemon. The first is a CurlewService."""
    services: list[tuple[str, Service]] = []
    for path, oscillator in oscillators.items():
        services.append(("curlew", CurlewService(namespace, oscillator, path / "curlew")))
        for name, settings in CHRONY_SETTINGS.items():
            services.append((name, ChronyService(namespace, oscillator, path / name, settings)))
    return services


def start_flows(namespace: Namespace, case: Case) -> list[subprocess.Popen[str]]:
    if case.iperf_options is None:
        return []
    command = f"iperf3 --client {LOAD_SERVER_ADDRESS} --bind {LOAD_CLIENT_ADDRESS}"
    command += f" --parallel 4 --time 0 {case.iperf_options}"
    return [namespace.start_process(*command.split(), stdout=subprocess.DEVNULL)]


def compute_score(probes: list[Answer | None]) -> Score:
    answers = [answer for answer in probes if answer]
    errors_ns = sorted(abs(answer.error_ns) for answer in answers)
    bounds_ns = sorted(answer.get_bound_ns() for answer in answers)
    uncovered_count = sum(not answer.earliest_ns <= 0 <= answer.latest_ns for answer in answers)

    def get_quantile_us(values_ns: list[int], share: float) -> float | None:
        return values_ns[int(share * len(values_ns))] / 1e3 if values_ns else None

    return {
        "within_target": sum(error_ns <= TARGET_NS for error_ns in errors_ns) / len(probes),
        "availability": len(answers) / len(probes),
        "coverage": 1 - uncovered_count / len(answers) if answers else None,
        "bound_within_target": sum(bound_ns <= TARGET_NS for bound_ns in bounds_ns) / len(probes),
        "error_p50_us": get_quantile_us(errors_ns, 0.5),
        "error_p999_us": get_quantile_us(errors_ns, 0.999),
        "bound_p50_us": get_quantile_us(bounds_ns, 0.5),
    }


def score_hosts(host_probes: list[list[Answer | None]]) -> Score:
    score = compute_score([answer for probes in host_probes for answer in probes])
    host_scores = [compute_score(probes) for probes in host_probes]
    for key in ("within_target", "bound_within_target"):
        score[f"worst_{key}"] = min(host_score[key] or 0 for host_score in host_scores)
    return score


def run_case(arguments: argparse.Namespace, case_name: str) -> dict[str, Score]:
    case = CASES[case_name]
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="curlew-network-")))
        build_network = build_multipath if case.is_multipath else build_single_path
        hosts, servers = build_network(stack, arguments.queue_ms)
        start_servers(servers, directory)
        flows = start_flows(hosts, case) if case.has_load_at_start else []
        time.sleep(1)  # The queue fills.
        warmup_end = time.monotonic() + arguments.warmup
        oscillators = prepare_hosts(directory, arguments)
        prediction = (
            survey_hosts(hosts, oscillators, arguments.warmup) if case.is_multipath else None
        )
        services = start_services(hosts, oscillators)
        time.sleep(max(warmup_end - time.monotonic(), 0))
        processes = [*(flows or start_flows(hosts, case)), *(pair[1].daemon for pair in services)]

        probes: dict[str, dict[Service, list[Answer | None]]] = {name: {} for name, _ in services}
        deadline = time.monotonic() + arguments.duration
        while time.monotonic() < deadline:
            for process in processes:
                if process.poll() is not None:
                    raise RuntimeError(f"{process.args!r} exited with code {process.returncode}")
            for name, service in services:
                probes[name].setdefault(service, []).append(service.take_probe())
            time.sleep(PROBE_INTERVAL_S)
        if arguments.record and isinstance(recorder := services[0][1], CurlewService):
            recorder.write_delays(arguments.record / f"{case_name}.csv")
    scores = {name: score_hosts(list(answers.values())) for name, answers in probes.items()}
    for name, score in scores.items():
        score["predicted_bound_within_target"] = prediction if name == "curlew" else None
    return scores


def format_targets(case_name: str, scores: dict[str, Score]) -> list[str]:
    score = scores["curlew"]
    targets = ["within_target " + format_target(score["within_target"] or 0, ">=", 0.999)]
    if CASES[case_name].is_multipath:
        share = score["worst_bound_within_target"] or 0
        targets.append("worst_bound_within_target " + format_target(share, ">=", 0.99))
    if case_name == "idle":
        bound_us, limit_us = (scores[name]["bound_p50_us"] or 1e3 for name in ("curlew", "chrony"))
        targets.append("bound_p50_us " + format_target(bound_us, "<=", limit_us))
    return targets


def print_scores(scores: dict[str, dict[str, Score]]) -> None:
    """Prints a table for each case, with a column for each service."""
    for case_name, case_scores in scores.items():
        print(f"{case_name:<32}", *(f"{name:>12}" for name in case_scores))
        for key in case_scores["curlew"]:
            layout = ".1f" if key.endswith("_us") else ".2%"
            values = [score[key] for score in case_scores.values()]
            if any(value is not None for value in values):
                cells = ["-" if value is None else format(value, layout) for value in values]
                print(f"  {key:<30}", *(f"{cell:>12}" for cell in cells))
        for target in format_targets(case_name, case_scores):
            print(f"  {target}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="run.sh", description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"default: {', '.join(CASES)}")
    parser.add_argument("--hosts", type=int, default=5, help="oscillator count (default 5)")
    parser.add_argument("--warmup", type=int, default=120, help="unscored seconds (default 120)")
    parser.add_argument("--duration", type=int, default=1200, help="scored seconds (default 1200)")
    parser.add_argument("--queue-ms", type=int, default=3, help="queue limit (default 3)")
    parser.add_argument("--seed", type=int, default=1, help="seed of the oscillators")
    parser.add_argument(
        "--set",
        action="append",
        default=[],
        metavar="LINE",
        help="a top-level line of curlewd.toml",
    )
    parser.add_argument(
        "--record", type=Path, metavar="DIR", help="write one host's one-way delays to DIR/CASE.csv"
    )
    parser.add_argument("--json", action="store_true", help="print the scores as JSON")
    arguments = parser.parse_args()
    if unknown_cases := [name for name in arguments.cases if name not in CASES]:
        parser.error(f"unknown case {unknown_cases[0]!r}; the cases are {', '.join(CASES)}")
    if min(arguments.hosts, arguments.duration, arguments.queue_ms) < 1 or arguments.warmup < 0:
        parser.error(
            "--hosts, --duration and --queue-ms must be positive, and --warmup not negative"
        )
    return arguments


def main() -> None:
    arguments = parse_arguments()
    case_names = arguments.cases or list(CASES)
    if arguments.record:
        arguments.record.mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(len(case_names)) as pool:
        scores = dict(
            zip(case_names, pool.map(partial(run_case, arguments), case_names), strict=True)
        )
    if arguments.json:
        print(json.dumps(scores, indent=2))
    else:
        print_scores(scores)


if __name__ == "__main__":
    main()
