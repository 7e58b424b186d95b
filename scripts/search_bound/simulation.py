"""Classifies the wrong answers of simulated hosts, from the output of `curlew-bench trace`."""

import csv
import subprocess
import tomllib
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise
from pathlib import Path

import numpy as np

from .quiet_assumption import BLOCK_S, PathDelays, classify_answers, find_assumption_starts
from .scenario import Floats, Mask

Row = dict[str, str]
MAX_RATE_ERROR = 1e-3


def read_trace(command: Sequence[str], trace_format: str) -> list[Row]:
    arguments = [*command, "--format", trace_format]
    result = subprocess.run(arguments, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"{command[0]} exited with code {result.returncode}: {result.stderr}")
    return list(csv.DictReader(result.stdout.splitlines()))


def read_column(rows: Sequence[Row], name: str, origin: int = 0) -> Floats:
    """Returns an integer column of nanoseconds as seconds from `origin`."""
    return np.array([(int(row[name]) - origin) / 1e9 for row in rows])


def split_counter_runs(
    events: list[Row], probes: list[Row]
) -> Iterator[tuple[list[Row], list[Row]]]:
    """Yields the exchanges and the probes of each period in which the counter is not reset."""
    query_indexes = [index for index, event in enumerate(events) if event["kind"] == "query"]
    elapsed_s = np.diff(read_column(probes, "true_time_ns"))
    is_reset = np.abs(np.diff(read_column(probes, "counter")) - elapsed_s) > MAX_RATE_ERROR * (
        elapsed_s + 1
    )
    for first, end in pairwise([0, *(np.flatnonzero(is_reset) + 1), len(probes)]):
        first_index = query_indexes[first]
        # Between the probes on both sides of a reset, the later run has the lower counter values.
        earlier_rows = [
            row
            for row in events[query_indexes[first - 1] + 1 if first else 0 : first_index]
            if int(row["counter_receive"]) <= int(probes[first]["counter"])
        ]
        rows = earlier_rows + events[first_index : query_indexes[end - 1]]
        yield [row for row in rows if row["kind"] == "exchange"], probes[first:end]


def measure_paths(exchanges: list[Row], probes: list[Row], origin_ns: int) -> list[PathDelays]:
    """Interpolates true time between `probes`, and extrapolates it beyond them."""
    counters_s = read_column(probes, "counter")
    offsets_s = read_column(probes, "true_time_ns", origin_ns) - counters_s

    def read_true_times(rows: list[Row], name: str) -> Floats:
        values_s = read_column(rows, name)
        nearest_s = np.clip(values_s, counters_s[0], counters_s[-1])
        rates = np.interp(values_s, counters_s, [float(row["true_rate_ppb"]) for row in probes])
        elapsed_s = (values_s - nearest_s) / (1 + 1e-9 * rates)
        return np.asarray(nearest_s + np.interp(values_s, counters_s, offsets_s) + elapsed_s)

    rows_by_server = defaultdict(list)
    for row in exchanges:
        rows_by_server[row["server"]].append(row)
    paths = []
    for server, rows in rows_by_server.items():
        send_s, arrival_s = (
            read_true_times(rows, name) for name in ("counter_send", "counter_receive")
        )
        receive_s, transmit_s = (
            read_column(rows, name, origin_ns)
            for name in ("server_receive_ns", "server_transmit_ns")
        )
        delays_s = np.array([receive_s - send_s, arrival_s - transmit_s])
        root_distance_s = read_column(rows, "root_distance_ns")
        paths.append(PathDelays(rows[0]["group"] or server, arrival_s, delays_s, root_distance_s))
    return paths


def is_wrong_answer(probe: Row) -> bool:
    return bool(probe["error_us"]) and not (
        float(probe["earliest_error_us"]) <= 0 <= float(probe["latest_error_us"])
        and abs(float(probe["rate_error_ppb"])) <= float(probe["rate_bound_ppb"])
    )


def classify_counter_run(exchanges: list[Row], probes: list[Row], tolerated_liars: int) -> Mask:
    """Returns, for each wrong answer, whether it is unflagged or inside the assumption."""
    is_wrong = np.array([is_wrong_answer(probe) for probe in probes], dtype=np.bool_)
    if not is_wrong.any():
        return is_wrong[:0]
    origin_ns = int(probes[0]["true_time_ns"])
    origin_ns -= origin_ns % (BLOCK_S * 10**9)
    times_s = read_column(probes, "true_time_ns", origin_ns)
    is_proved = np.array([probe["route_compensated"] == "0" for probe in probes])
    is_inside = classify_answers(
        measure_paths(exchanges, probes, origin_ns),
        tolerated_liars,
        times_s[is_wrong],
        find_assumption_starts(times_s, is_proved)[is_wrong],
    )
    return np.asarray(is_inside | is_proved[is_wrong])


def count_wrong_answers(
    curlew_bench: Path, scenario_path: Path, exact_host: int | None = None
) -> Counter[str]:
    """Returns how many wrong answers of all hosts are "inside" and "outside" the assumption.

    The scenario must be inside the fault model, and list its sites and servers. Its hosts must all
    poll every server. A warmup has no ground truth, and is ignored. Only `exact_host` is traced
    with the other hosts, which reproduces the queue waits of `simulate` and costs a whole run.
    """
    try:
        scenario = tomllib.loads(scenario_path.read_text(encoding="utf-8-sig"))
        vote_count = len({server.get("group") or server["name"] for server in scenario["server"]})
        host_count = sum(site.get("hosts", 0) for site in scenario["site"])
    except (LookupError, TypeError, ValueError) as error:
        raise RuntimeError(f"{scenario_path} is not a valid scenario: {error!r}") from error
    tolerated_liars = scenario.get("tolerated_liars", (vote_count - 1) // 2)
    counts = Counter[str]()
    for host_index in range(host_count):
        command = [str(curlew_bench), "trace", str(scenario_path), f"--host={host_index}"]
        command.append("--route-floors=quiet_direction")
        if host_index == exact_host:
            command.append("--with-fleet")
        probes = read_trace(command, "probes")
        if not any(map(is_wrong_answer, probes)):
            continue
        for exchanges, run_probes in split_counter_runs(read_trace(command, "events"), probes):
            is_inside = classify_counter_run(exchanges, run_probes, tolerated_liars)
            counts.update(inside=int(is_inside.sum()), outside=int((~is_inside).sum()))
    return counts
