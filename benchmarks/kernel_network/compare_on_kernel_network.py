"""Runs curlewd and chronyd -x, on drifting oscillators, across a link that TCP flows fill."""

import argparse
import contextlib
import json
import random
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

from oscillator import Oscillator, draw_rates_ppb
from programs import build_command
from services import CHRONY_SETTINGS, Answer, ChronyService, CurlewService
from targets import format_target
from topology import SERVER_ADDRESSES, Namespace, build_network, read_line

PROBE_INTERVAL_S = 0.2
TARGET_NS = 50_000

Score = dict[str, float | None]
Service = CurlewService | ChronyService


class Case(NamedTuple):
    iperf_options: str | None
    has_load_at_start: bool = False


CASES = {
    "idle": Case(None),
    "upload": Case("--congestion cubic"),
    "download": Case("--congestion cubic --reverse"),
    "both": Case("--congestion cubic --bidir"),
    "upload-bbr": Case("--congestion bbr"),
    "start-in-upload": Case("--congestion cubic", has_load_at_start=True),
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


def start_hosts(
    namespace: Namespace, directory: Path, arguments: argparse.Namespace
) -> list[tuple[str, Service]]:
    """Returns the name and the service of each daemon. The first is a CurlewService."""
    generator = random.Random(arguments.seed)
    services: list[tuple[str, Service]] = []
    for host_index in range(arguments.hosts):
        path = directory / str(host_index)
        oscillator = Oscillator(
            path, draw_rates_ppb(generator, arguments.warmup + arguments.duration)
        )
        services.append(
            ("curlew", CurlewService(namespace, oscillator, path / "curlew", arguments.set))
        )
        for name, settings in CHRONY_SETTINGS.items():
            services.append((name, ChronyService(namespace, oscillator, path / name, settings)))
    return services


def start_flows(namespace: Namespace, case: Case) -> list[subprocess.Popen[str]]:
    if case.iperf_options is None:
        return []
    command = f"iperf3 --client {SERVER_ADDRESSES[0]} --parallel 4 --time 0 {case.iperf_options}"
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


def run_case(arguments: argparse.Namespace, case_name: str) -> dict[str, Score]:
    case = CASES[case_name]
    probes: dict[str, list[Answer | None]] = {}
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="curlew-network-")))
        hosts, servers = build_network(stack)
        start_servers(servers, directory)
        flows = start_flows(hosts, case) if case.has_load_at_start else []
        time.sleep(1)  # The queue fills.
        services = start_hosts(hosts, directory, arguments)
        time.sleep(arguments.warmup)
        processes = [*(flows or start_flows(hosts, case)), *(pair[1].daemon for pair in services)]

        deadline = time.monotonic() + arguments.duration
        while time.monotonic() < deadline:
            for process in processes:
                if process.poll() is not None:
                    raise RuntimeError(f"{process.args!r} exited with code {process.returncode}")
            for name, service in services:
                probes.setdefault(name, []).append(service.take_probe())
            time.sleep(PROBE_INTERVAL_S)
        if arguments.record and isinstance(recorder := services[0][1], CurlewService):
            recorder.write_delays(arguments.record / f"{case_name}.csv")
    return {name: compute_score(answers) for name, answers in probes.items()}


def print_scores(scores: dict[str, dict[str, Score]]) -> None:
    keys = list(next(iter(scores.values()))["curlew"])
    print(f"{'case':<16}{'service':<12}", *keys, sep="  ")
    for case_name, case_scores in scores.items():
        for name, score in case_scores.items():
            cells = [
                (
                    "-" if value is None else format(value, ".1f" if key.endswith("_us") else ".2%")
                ).rjust(len(key))
                for key, value in score.items()
            ]
            if name == "curlew":
                cells.append(format_target(score["within_target"] or 0, ">=", 0.999))
            print(f"{case_name:<16}{name:<12}", *cells, sep="  ")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="run.sh", description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"default: {', '.join(CASES)}")
    parser.add_argument("--hosts", type=int, default=4, help="oscillator count (default 4)")
    parser.add_argument("--warmup", type=int, default=120, help="unscored seconds (default 120)")
    parser.add_argument("--duration", type=int, default=600, help="scored seconds (default 600)")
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
    if min(arguments.hosts, arguments.duration) < 1 or arguments.warmup < 0:
        parser.error("--hosts and --duration must be positive, and --warmup must not be negative")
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
