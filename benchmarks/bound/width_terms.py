#!/usr/bin/python3
"""Splits the width of simulated bounds by cause, and compares it with the narrowest provable one.

The narrowest bound is computed for each choice of two liars among six servers. A late end then
follows the steepest line from an earlier lower limit through a later upper limit of the other four
servers, bent by the envelope's largest rate change. The early end mirrors that.
"""

import argparse
import csv
import itertools
import subprocess
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

LIAR_COUNT = 2
WINDOW_S = 180
MAX_ANCHOR_AGE_S = 30
RATE_CHANGE_US_PER_S2 = 0.1
TARGET_US = 50
MAX_BOUND_US = 300
PROBE_STEP = 10


@dataclass
class Limits:
    """One end of the exchanges of one server. Values are true time minus the counter, in us."""

    times_s: Floats
    values_us: Floats
    slacks_us: Floats
    errors_us: Floats

    def select_period(self, start_s: float, end_s: float) -> "Limits":
        period = slice(*np.searchsorted(self.times_s, [start_s, end_s]))
        return Limits(*(values[period] for values in vars(self).values()))

    def select_tightest(self) -> "Limits":
        """Keeps the limits that no limit of the next second is tighter than."""
        ends = np.searchsorted(self.times_s, self.times_s + 1)
        is_kept = [self.slacks_us[i] <= self.slacks_us[i:end].min() for i, end in enumerate(ends)]
        return Limits(*(values[is_kept] for values in vars(self).values()))


def read_trace(command: list[str], trace_format: str) -> list[dict[str, str]]:
    output = subprocess.check_output([*command, "--format", trace_format], text=True)
    return list(csv.DictReader(output.splitlines()))


def extrapolate_end(anchors: Limits, opposites: Limits, now_s: float) -> float:
    """`opposites` have the opposite sign, so that a smaller value is tighter in both."""
    spans = anchors.times_s[:, None] - opposites.times_s
    slopes = (anchors.values_us[:, None] + opposites.values_us) / np.maximum(spans, 1e-3)
    ages = (now_s - anchors.times_s)[:, None]
    ends = anchors.values_us[:, None] + ages * (slopes + RATE_CHANGE_US_PER_S2 * (ages + spans) / 2)
    return float(ends[spans > 1].min(initial=np.inf))


def find_narrowest_end(limits: list[Limits], opposites: list[Limits], now_s: float) -> float:
    anchors = [server.select_period(now_s - MAX_ANCHOR_AGE_S, now_s) for server in limits]
    earlier = [server.select_period(now_s - WINDOW_S, now_s) for server in opposites]
    ends = np.array(
        [[extrapolate_end(row, column, now_s) for column in earlier] for row in anchors]
    )
    honest_sets = itertools.combinations(range(len(limits)), len(limits) - LIAR_COUNT)
    return max(float(ends[np.ix_(honest, honest)].min()) for honest in honest_sets)


def measure_host(command: list[str]) -> list[list[float]]:
    """Returns the cumulative terms of each sampled probe."""
    rows = read_trace(command, "replay")
    query_count = sum(row["kind"] == "query" for row in rows)
    probes = read_trace(command, "probes")[:query_count]
    counter_origin, time_origin = int(probes[0]["counter"]), int(probes[0]["true_time_ns"])

    def to_points(pairs: list[tuple[int, int]]) -> tuple[Floats, Floats]:
        elapsed = np.array([(c - counter_origin, t - time_origin) for c, t in pairs], dtype=float)
        return elapsed[:, 0] / 1e9, (elapsed[:, 1] - elapsed[:, 0]) / 1e3

    times_s, offsets_us = to_points([(int(p["counter"]), int(p["true_time_ns"])) for p in probes])

    def make_limits(server: str, sign: int) -> Limits:
        counter, time, delay = {
            1: ("counter_send", "server_receive_ns", "min_forward_delay_ns"),
            -1: ("counter_receive", "server_transmit_ns", "min_reverse_delay_ns"),
        }[sign]
        own = [row for row in rows if row["kind"] == "exchange" and row["server"] == server]
        own.sort(key=lambda row: int(row[counter]))
        errors_us = np.array([int(row["root_distance_ns"]) / 1e3 for row in own])
        own_times_s, values_us = to_points(
            [(int(row[counter]), int(row[time]) - sign * int(row[delay] or 0)) for row in own]
        )
        values_us = sign * values_us + errors_us
        slacks_us = values_us - sign * np.interp(own_times_s, times_s, offsets_us)
        return Limits(own_times_s, values_us, slacks_us, errors_us).select_period(0, times_s[-1])

    servers = sorted({row["server"] for row in rows if row["kind"] == "exchange"})
    limits = {sign: [make_limits(server, sign) for server in servers] for sign in (1, -1)}
    tightest = {sign: [server.select_tightest() for server in limits[sign]] for sign in limits}
    terms = []
    last_lie_s = 0.0
    for index, probe in enumerate(probes):
        now_s = times_s[index]
        last_lie_s = now_s if probe["liar_count"] != "0" else last_lie_s
        bound_us = float(probe["bound_us"] or np.inf)
        if index % PROBE_STEP or now_s - last_lie_s < WINDOW_S or bound_us > MAX_BOUND_US:
            continue
        ends = []
        for sign in limits:
            window = [server.select_period(now_s - WINDOW_S, now_s) for server in limits[sign]]
            delays = sorted((each.slacks_us - each.errors_us).min(initial=1e6) for each in window)
            slacks = sorted(each.slacks_us.min(initial=1e6) for each in window)
            narrowest = find_narrowest_end(tightest[sign], tightest[-sign], now_s)
            ends.append(
                [delays[LIAR_COUNT], slacks[LIAR_COUNT], narrowest - sign * offsets_us[index]]
            )
        half_width_us = (float(probe["latest_error_us"]) - float(probe["earliest_error_us"])) / 2
        terms.append([*np.mean(ends, axis=0), half_width_us, bound_us, max(end[2] for end in ends)])
    return terms


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=12, help="host count")
    parser.add_argument("command", nargs="+", help="after --: curlew-bench trace SCENARIO [OPTION]")
    arguments = parser.parse_args()
    command = [*arguments.command, f"--hosts={arguments.hosts}"]
    terms = np.concatenate(
        [measure_host([*command, f"--host={index}"]) for index in range(arguments.hosts)]
    )
    names = (
        "undeclared delay of the fastest packet",
        "with the server's error",
        "narrowest provable half-width",
        "served half-width",
        "served bound",
        "narrowest provable bound around true time",
    )
    for name, column in zip(names, terms[np.isfinite(terms).all(axis=1)].T, strict=True):
        print(
            f"{name:42} mean {column.mean():5.1f} us, median {np.median(column):5.1f} us, "
            f"{np.mean(column <= TARGET_US):.1%} within {TARGET_US} us"
        )


if __name__ == "__main__":
    main()
