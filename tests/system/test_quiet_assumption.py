"""The classifier of the quiet-direction assumption, and the saved scenarios that it judges."""

import itertools
import json
import math
import re
from pathlib import Path

import numpy as np
import pytest
from programs import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_program
from search_bound.quiet_assumption import (
    PathDelays,
    classify_answers,
    collect_blocks,
    find_assumption_starts,
    find_failure_time,
)
from search_bound.scenario import Floats
from search_bound.simulation import count_wrong_answers, measure_paths, split_counter_runs

INDEXES = np.arange(40.0)
STEADY_US = 0 * INDEXES
NOISY_US = 200 * (INDEXES % 2)
RAMP_US = 20 * INDEXES


def make_path(
    forward_us: Floats,
    reverse_us: Floats,
    vote: int = 0,
    spacing_s: int = 8,
    root_distance_us: float = 1,
) -> PathDelays:
    """Returns a path with one reply in each block."""
    count = len(forward_us)
    delays_s = 1e-6 * np.array([forward_us, reverse_us])
    arrival_s = 1.0 + spacing_s * np.arange(count)
    return PathDelays(vote, arrival_s, delays_s, np.full(count, 1e-6 * root_distance_us))


def find_path_failure(path: PathDelays) -> float:
    return find_failure_time(collect_blocks(path, 0, 1e6))


@pytest.mark.parametrize(
    ("path", "expected_s"),
    [
        pytest.param(make_path(RAMP_US, STEADY_US), math.inf, id="ramp beside a steady direction"),
        pytest.param(make_path(RAMP_US, RAMP_US), math.inf, id="equal ramps"),
        pytest.param(make_path(NOISY_US, NOISY_US), math.inf, id="no quiet direction"),
        pytest.param(make_path(3000 * (INDEXES > 9), NOISY_US), math.inf, id="step"),
        pytest.param(make_path(RAMP_US, NOISY_US), 129, id="ramp in the only quiet direction"),
        pytest.param(make_path(NOISY_US, -RAMP_US), 129, id="drain in the only quiet direction"),
        pytest.param(make_path(RAMP_US, -RAMP_US), 129, id="opposite ramps"),
        pytest.param(make_path(RAMP_US, NOISY_US, root_distance_us=90), 161, id="root distance"),
        pytest.param(make_path(RAMP_US, NOISY_US, spacing_s=64), 1025, id="longest gap"),
        pytest.param(make_path(RAMP_US, NOISY_US, spacing_s=72), math.inf, id="longer gap"),
        pytest.param(make_path(RAMP_US, NOISY_US / 2), 129, id="residual of 60 us"),
        pytest.param(make_path(RAMP_US, NOISY_US / 2, spacing_s=16), math.inf, id="not adjacent"),
    ],
)
def test_failure_time_of_a_simple_path(path: PathDelays, expected_s: float) -> None:
    assert find_path_failure(path) == expected_s


def enumerate_failure_block(delays_us: Floats) -> float:
    """Tries every period, sign and sequence of directions."""
    quiet_steps: set[tuple[int, int]] = set()
    for last in range(3, delays_us.shape[1]):
        for direction, values in enumerate(delays_us[:, last - 3 : last + 1]):
            if np.abs(np.polyval(np.polyfit(range(4), values, 1), range(4)) - values).max() <= 50:
                quiet_steps |= {(step, direction) for step in range(last - 2, last + 1)}
        for first, sign in itertools.product(range(last), (1, -1)):
            steps = sorted({step for step, _ in quiet_steps if step > first})
            sums_us = []
            for directions in itertools.product((0, 1), repeat=len(steps)):
                picks = set(zip(steps, directions, strict=True))
                if picks <= quiet_steps:
                    sums_us.append(
                        sum(
                            sign
                            * (-1) ** pick
                            * (delays_us[pick, step] - delays_us[pick, step - 1])
                            + 150
                            * ((step - 1, 1 - pick) in picks and (step - 1, pick) in quiet_steps)
                            for step, pick in picks
                        )
                    )
            if min(sums_us) > 301:
                return last
    return math.inf


def test_classifier_agrees_with_an_enumeration() -> None:
    random = np.random.default_rng(1)
    failure_count = 0
    for _ in range(300):
        delays_us = np.cumsum(random.normal(random.normal(0, 60, (2, 1)), 90, (2, 9)), axis=1)
        expected_s = 1 + 8 * enumerate_failure_block(delays_us)
        assert find_path_failure(make_path(delays_us[0], delays_us[1])) == expected_s, delays_us
        failure_count += math.isfinite(expected_s)
    assert 50 < failure_count < 250


@pytest.mark.parametrize(
    ("failing_votes", "expected"),
    [([0, 1], [True] * 3), ([0, 1, 1], [True] * 3), ([0, 1, 2], [True, False, True])],
)
def test_more_than_f_votes_must_fail_since_the_start(
    failing_votes: list[int], expected: list[bool]
) -> None:
    paths = [make_path(RAMP_US, NOISY_US, vote) for vote in failing_votes]
    paths += [make_path(STEADY_US, STEADY_US, vote) for vote in range(6)]
    times_s, starts_s = np.array([128.0, 129, 300]), np.array([-np.inf, -np.inf, 200])
    assert classify_answers(paths, 2, times_s, starts_s).tolist() == expected


def test_assumption_starts_with_the_latest_ten_minutes_of_proved_answers() -> None:
    query_s = np.arange(2000.0)
    starts_s = find_assumption_starts(query_s, (query_s != 300) & (query_s <= 1000))
    assert starts_s[[899, 950, 1999]].tolist() == [-np.inf, 350, 400]


def test_simulated_delays_are_measured_on_both_sides_of_a_reboot() -> None:
    events, probes = [], []
    for second in range(20):
        time_ns = second * 10**9
        counter = round((1 + 100e-6) * (time_ns + (500 if second < 10 else -9) * 10**9))
        exchange = {
            "counter_send": counter,
            "server_receive_ns": time_ns + 300_000,
            "server_transmit_ns": time_ns + 900_000,
            "counter_receive": counter + 1_000_100,
            "root_distance_ns": 0,
        }
        probe = {"counter": counter + 500_050_000, "true_time_ns": time_ns + 500_000_000}
        events.append({"kind": "exchange", "server": "a", "group": ""})
        events[-1] |= {name: str(value) for name, value in exchange.items()}
        events.append({"kind": "query"})
        probes.append({name: str(value) for name, value in probe.items()})
        probes[-1]["true_rate_ppb"] = "100000"
    runs = list(split_counter_runs(events, probes))
    assert len(runs) == 2
    for exchanges, run_probes in runs:
        (path,) = measure_paths(exchanges, run_probes, 0)
        np.testing.assert_allclose(path.delays_s.T, [[300e-6, 100e-6]] * 10, atol=1e-8)


@pytest.mark.parametrize(
    "path",
    sorted((SOURCE_DIRECTORY / "scenarios/regressions").glob("*.toml")),
    ids=lambda path: path.stem,
)
def test_saved_scenario_has_no_wrong_answer_inside_the_assumption(
    path: Path, tmp_path: Path
) -> None:
    curlew_bench = BUILD_DIRECTORY / "bin/curlew-bench"
    options = ["--route-floors=quiet_direction", "--json", "--results", tmp_path / "results.db"]
    result = run_program(curlew_bench, "simulate", path, "--threads=2", *options)
    score = json.loads(result.stdout)
    if result.returncode != 0 or min(score["coverage"], score["rate_coverage"]) < 1:
        worst_host = re.search(r"host (\d+)", score["promise_evidence"]["bound"])
        counts = count_wrong_answers(curlew_bench, path, int(worst_host[1]) if worst_host else None)
        assert counts["inside"] == 0
        assert counts["outside"] > 0
