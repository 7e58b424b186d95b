"""The independent search passes on the product, and catches planted violations."""

import json
import os
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from programs import BUILD_DIRECTORY, PROGRAM_DIRECTORY, SOURCE_DIRECTORY, run_program
from search_bound.fabric_generator import draw_fabric_scenario
from search_bound.generator import draw_scenario
from search_bound.metro import GRADUAL_QUEUES, draw_delays, draw_metro_scenario
from search_bound.oscillator import Oscillator
from search_bound.replay import ReplayCommand, check_answers, measure_misses, run_replay
from search_bound.scenario import Scenario, decode_scenario
from search_bound.trace import build_exchanges, build_trace, compute_timestamps, has_recent_event

SERVER = {
    "min_delays_s": [100e-6, 100e-6],
    "declared_delays_s": [94e-6, 94e-6],
    "jitter_s": 1e-6,
    "root_distance_s": 1e-6,
    "error_share": 1,
    "error_period_s": 100,
}

with_each_setting = pytest.mark.parametrize(
    "settings",
    [[], ["--route-floors"], ["--route-floors=quiet_direction"]],
    ids=["default", "route_floors", "quiet_direction"],
)


def run_search(*arguments: object) -> subprocess.CompletedProcess[str]:
    environment = os.environ | {"CURLEW_BUILD_DIRECTORY": str(BUILD_DIRECTORY)}
    return run_program(SOURCE_DIRECTORY / "scripts/search-bound.sh", *arguments, env=environment)


def load_limit_scenario(scenario_name: str) -> Scenario:
    return decode_scenario(
        (SOURCE_DIRECTORY / f"scenarios/limits/{scenario_name}.json").read_bytes()
    )


def write_scenario(directory: Path, faults: list[dict[str, Any]]) -> Path:
    scenario = {
        "seed": 1,
        "duration_s": 120,
        "tolerated_liars": 2,
        "has_declarations": True,
        "poll_interval_s": 1,
        "oscillator": "max_slew",
        "servers": [SERVER] * 6,
        "faults": [{"start_s": 0, "end_s": 120, "seed": 1} | fault for fault in faults],
    }
    path = directory / "scenario.json"
    path.write_text(json.dumps(scenario))
    return path


@with_each_setting
@pytest.mark.parametrize("family_options", [[], ["--fabric"], ["--metro"], ["--excess-lie"]])
def test_random_traces_have_no_violation(family_options: list[str], settings: list[str]) -> None:
    result = run_search(*settings, "search", *family_options, "--count", 30, "--jobs", 2)
    assert result.returncode == 0, result.stdout + result.stderr
    assert result.stdout.count("in 30 traces: coverage 0, rate 0, order 0, limit 0") == 2


@with_each_setting
@pytest.mark.parametrize(
    "path",
    sorted((SOURCE_DIRECTORY / "scenarios/regressions/search").glob("*.json")),
    ids=lambda path: path.stem,
)
def test_past_failure_has_no_violation(path: Path, settings: list[str]) -> None:
    result = run_search(*settings, "check", path)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize("route_floors", ["true", "quiet_direction"])
@pytest.mark.parametrize(
    "scenario_name",
    ["long-server-holdovers", "repeated-server-holdovers", "ramp-beside-tandem-queues"],
)
def test_visible_ramps_and_server_steps_move_no_end(scenario_name: str, route_floors: str) -> None:
    path = SOURCE_DIRECTORY / f"scenarios/regressions/search/{scenario_name}.json"
    command = ReplayCommand(BUILD_DIRECTORY / "bin/curlewctl", route_floors)
    times_s, misses_ns = measure_misses(command, decode_scenario(path.read_bytes()))
    assert len(times_s) > 1000
    assert not misses_ns.any()


def test_queue_that_cancels_drift_is_reported_outside_the_quiet_assumption() -> None:
    path = SOURCE_DIRECTORY / "scenarios/limits/flaps-and-restarts-hide-drift.json"
    result = run_search("--route-floors=quiet_direction", "check", path)
    assert "wrong outside of assumption" in result.stdout


def test_wrong_flagged_answer_inside_the_quiet_assumption_is_a_violation(tmp_path: Path) -> None:
    curlewctl = tmp_path / "curlewctl"
    curlewctl.write_text(
        f'#!/bin/sh\n"{PROGRAM_DIRECTORY}/curlewctl" "$@" | awk -F, -v OFS=, -v options="$*" '
        "'options ~ /quiet/ && $4 && ++count == 200 { $4 = $5 } { print }'\n"
    )
    curlewctl.chmod(0o755)
    path = write_scenario(tmp_path, [])
    result = run_search("--curlewctl", curlewctl, "--route-floors=quiet_direction", "check", path)
    assert "VIOLATION of coverage: 1 queries" in result.stdout


def test_crash_at_detour_start_keeps_the_answers() -> None:
    path = SOURCE_DIRECTORY / "scenarios/regressions/search/crash-at-detour-start.json"
    scenario = decode_scenario(path.read_bytes())
    trace = build_trace(scenario)
    command = ReplayCommand(BUILD_DIRECTORY / "bin/curlewctl", "true")
    query_counts = check_answers(trace, run_replay(command, scenario, trace)).query_counts
    # Only the first seconds of the trace have no answers.
    assert query_counts["answered"] > 0.98 * query_counts["all"]


@pytest.mark.parametrize(
    "scenario_name", ["excess-lie-moves-carried-end", "excess-lie-ends-behind-queue"]
)
def test_lie_of_too_many_servers_moves_a_carried_end_only_until_the_detour_ends(
    scenario_name: str,
) -> None:
    scenario = load_limit_scenario(scenario_name)
    detour_end_s = max(fault.end_s for fault in scenario.faults)
    for has_route_floors, recovery_s in (False, scenario.fault_model_start_s), (True, detour_end_s):
        command = ReplayCommand(BUILD_DIRECTORY / "bin/curlewctl", str(has_route_floors).lower())
        times_s, misses_ns = measure_misses(command, scenario)
        assert misses_ns[times_s > scenario.fault_model_start_s].any() == has_route_floors
        assert not misses_ns[times_s > recovery_s + 2].any()
        assert np.count_nonzero(times_s > detour_end_s + 200) >= 2 * (
            scenario.duration_s - detour_end_s - 201
        )


@pytest.mark.parametrize(
    "scenario_name",
    [
        "flaps-and-restarts-hide-drift",
        "restart-after-drain-hides-drift",
        "restart-after-new-queue-hides-drift",
    ],
)
def test_step_during_hidden_drift_moves_no_carried_end(scenario_name: str) -> None:
    command = ReplayCommand(BUILD_DIRECTORY / "bin/curlewctl", "true")
    times_s, misses_ns = measure_misses(command, load_limit_scenario(scenario_name))
    assert len(times_s) > 1000
    assert not misses_ns.any()


def test_hidden_drift_without_a_ramp_moves_a_carried_end_by_10_us_for_5_s() -> None:
    scenario = load_limit_scenario("step-hides-drift-without-ramp")
    curlewctl = BUILD_DIRECTORY / "bin/curlewctl"
    assert not measure_misses(ReplayCommand(curlewctl, "false"), scenario)[1].any()

    times_s, misses_ns = measure_misses(ReplayCommand(curlewctl, "true"), scenario)
    assert 0 < misses_ns.max() <= 10_000
    wrong_times_s = times_s[misses_ns > 0]
    assert wrong_times_s[-1] - wrong_times_s[0] <= 5
    assert times_s[-1] > wrong_times_s[-1], "right answers follow"


@pytest.mark.parametrize("draw_family", [draw_scenario, draw_fabric_scenario, draw_metro_scenario])
def test_generated_exchanges_keep_the_liar_limit_and_the_oscillator_envelope(
    draw_family: Callable[[int, bool], Scenario],
) -> None:
    for seed in range(150):
        scenario = draw_family(seed, True)
        duration_s = scenario.duration_s
        oscillator = Oscillator(
            np.random.default_rng(seed), scenario.oscillator, duration_s, scenario.load_changes_s
        )
        times_s = np.arange(duration_s, dtype=float)
        rates = np.diff(oscillator.compute_offsets(times_s))
        assert np.abs(rates).max() < 500e-6
        assert np.ptp(rates) < 30e-6
        assert np.abs(np.diff(rates)).max() < 0.1e-6

        is_liar_by_vote: dict[str | int, Any] = {}
        for index, server in enumerate(scenario.servers):
            exchanges = build_exchanges(scenario, index, oscillator)
            receive_s, transmit_s, arrival_s = compute_timestamps(server, exchanges)
            forward_s = receive_s - exchanges.send_s - server.declared_delays_s[0]
            reverse_s = arrival_s - transmit_s - server.declared_delays_s[1]
            is_lie = np.minimum(forward_s, reverse_s) < -exchanges.root_distance_s
            vote = server.group or index
            is_liar = has_recent_event(arrival_s[is_lie], times_s, 181)
            is_liar_by_vote[vote] = is_liar | is_liar_by_vote.get(vote, False)
        liar_counts = np.sum(list(is_liar_by_vote.values()), axis=0)
        assert liar_counts.max() <= scenario.tolerated_liars, f"seed {seed}"


def test_metro_family_changes_one_queue_or_the_rate_at_a_time() -> None:
    for seed in range(40):
        scenario = draw_metro_scenario(seed, True)
        times_s = np.arange(scenario.duration_s, dtype=float)
        oscillator = Oscillator(
            np.random.default_rng(seed), scenario.oscillator, len(times_s), scenario.load_changes_s
        )
        change_counts = (np.diff(oscillator.compute_rates(times_s)) != 0).astype(int)
        for fault in scenario.faults:
            if fault.kind not in GRADUAL_QUEUES:
                continue
            # A shift of the times leaves the noise unchanged, so only the depth can differ.
            earlier_delays, later_delays = (
                draw_delays(*map(np.random.default_rng, (fault.seed, 0)), fault, shifted_s)
                for shifted_s in (times_s[:-1], times_s[1:])
            )
            forward_changes, reverse_changes = later_delays - earlier_delays
            assert (forward_changes * reverse_changes >= 0).all(), f"seed {seed}"
            change_counts += forward_changes != 0
        assert change_counts.max() <= 1, f"seed {seed}"


def test_four_liars_are_caught_and_minimized(tmp_path: Path) -> None:
    lies = [{"kind": "lie_offset", "servers": pair, "size_s": 40e-6} for pair in ([0, 1], [2, 3])]
    assert run_search("check", write_scenario(tmp_path, lies[:1])).returncode == 0

    path = write_scenario(tmp_path, [*lies, {"kind": "fast_polls", "servers": [5]}])
    result = run_search("check", path)
    assert result.returncode == 1
    assert "VIOLATION of coverage" in result.stdout
    faults = json.loads(run_search("minimize", path, "coverage").stdout)["faults"]
    assert [fault["servers"] for fault in faults] == [[0, 1], [2, 3]]


@pytest.mark.parametrize(
    ("rule", "awk_statement"),
    [
        ("coverage", "$4 = $5"),
        ("rate", "$6 += 3 * $7"),
        ("order", "$3 = previous_earliest"),
        ("limit", '$4 = "0"'),
    ],
)
def test_one_wrong_answer_fails_the_search(tmp_path: Path, rule: str, awk_statement: str) -> None:
    curlewctl = tmp_path / "curlewctl"
    curlewctl.write_text(
        f'#!/bin/sh\n"{PROGRAM_DIRECTORY}/curlewctl" "$@" | awk -F, -v OFS=, '
        f"'$4 && ++count == 500 {{ {awk_statement} }} {{ previous_earliest = $4; print }}'\n"
    )
    curlewctl.chmod(0o755)
    result = run_search(
        "--curlewctl", curlewctl, "search", "--count", 1, "--jobs", 1, "--output-dir", tmp_path
    )
    assert result.returncode == 1, result.stdout + result.stderr
    assert f"0-declared: VIOLATION of {rule}: 1 queries" in result.stdout
    assert run_search("check", tmp_path / "0-declared.json").returncode == 0


def test_unknown_fault_kind_is_named(tmp_path: Path) -> None:
    result = run_search("check", write_scenario(tmp_path, [{"kind": "detuor", "servers": [0]}]))
    assert result.returncode == 2
    assert "unknown fault kind 'detuor'" in result.stderr
