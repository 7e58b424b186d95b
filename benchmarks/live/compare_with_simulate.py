"""Prints how far the live bench's median bound is from that of simulate, on a tuned deployment."""

import json
import tempfile
from pathlib import Path

from live_bench import FINE_SERVER_SETTINGS, read_score, start_live_bench, write_deployment_scenario
from programs import run_program
from targets import format_target

ROUND_COUNT = 3
# A live daemon restarts just before the probes, which costs more with a younger rate baseline.
WARMUP_S = 4200
TARGET_DIFFERENCE = 0.3


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        scenario = write_deployment_scenario(Path(directory), FINE_SERVER_SETTINGS, WARMUP_S)
        result = run_program("curlew-bench", "simulate", scenario, "--json", cwd=directory)
        expected_us = json.loads(result.stdout)["bound_us"]["p50"]
        for _ in range(ROUND_COUNT):
            with start_live_bench(scenario) as bench:
                bound_us = read_score(bench, expected_exit_code=0)["bound_us"]["p50"]
            difference = abs(bound_us / expected_us - 1)
            print(
                f"median bound: {bound_us:.1f} us live, {expected_us:.1f} us simulated, difference "
                f"{difference:.2f} {format_target(difference, '<=', TARGET_DIFFERENCE)}"
            )


if __name__ == "__main__":
    main()
