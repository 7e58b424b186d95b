#!/usr/bin/env python3
"""Simulates each scenario with each seed and prints the worst figures as a Markdown table."""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

BENCH_PROGRAM = Path(__file__).resolve().parents[1] / "build/bin/curlew-bench"
SHARE_COLUMNS = {
    "Within 50 us (%)": "within_target",
    "Worst host (%)": "worst_host_within_target",
    "Worst minute (%)": "worst_minute_within_target",
    "Recorded (%)": "recorded_within_target",
    "Bound within 50 us (%)": "bound_within_target",
    "Proved (%)": "proved_within_target",
    "Refined (%)": "refined_within_target",
    "Bound within 100 us (%)": "bound_within_100us",
    "Worst coverage (%)": "worst_host_coverage",
}
QUANTILE_COLUMNS = {
    "p99.9 error (us)": ("error_us", "p999"),
    "Median bound (us)": ("bound_us", "p50"),
    "p99 bound (us)": ("bound_us", "p99"),
    "p99.9 bound (us)": ("bound_us", "p999"),
    "Median rate bound (ppb)": ("rate_bound_ppb", "p50"),
    "p99 rate error (ppb)": ("rate_error_ppb", "p99"),
}


def run_simulation(scenario: Path, seed: int, bench_options: list[str]) -> Any:
    with tempfile.TemporaryDirectory() as directory:
        command = [str(BENCH_PROGRAM), "simulate", str(scenario), "--json", f"--seed={seed}"]
        command += [f"--results={directory}/results.db", "--no-snapshots", *bench_options]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
    if not result.stdout:
        sys.exit(result.stderr)
    return json.loads(result.stdout)


def format_cells(scores: list[Any]) -> list[str]:
    shares = [min(score[key] for score in scores) for key in SHARE_COLUMNS.values()]
    quantiles = [
        max(score[key][quantile] for score in scores) for key, quantile in QUANTILE_COLUMNS.values()
    ]
    # A share is rounded down, so that 100 means every probe.
    return [f"{int(share * 1e6) / 1e4:.7g}" for share in shares] + [
        f"{quantile:.3g}" if quantile < 100 else f"{quantile:.0f}" for quantile in quantiles
    ]


def print_row(cells: list[str]) -> None:
    print("| " + " | ".join(cells) + " |", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Any other --option=value goes to curlew-bench simulate."
    )
    parser.add_argument("scenarios", type=Path, nargs="+")
    parser.add_argument("--seeds", type=int, nargs="+", required=True)
    arguments, bench_options = parser.parse_known_args()

    headings = ["Scenario", *SHARE_COLUMNS, *QUANTILE_COLUMNS, "Verdict"]
    print_row(headings)
    print_row(["---"] * len(headings))
    has_failure = False
    for scenario in arguments.scenarios:
        scores = [run_simulation(scenario, seed, bench_options) for seed in arguments.seeds]
        verdicts = sorted({score["verdict"] for score in scores})
        has_failure |= verdicts != ["passed"]
        print_row([scenario.stem, *format_cells(scores), ", ".join(verdicts)])
    return int(has_failure)


if __name__ == "__main__":
    sys.exit(main())
