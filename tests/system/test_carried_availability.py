"""Steps and crashes during a detour keep the carried answers, in virtual time."""

import json
from typing import Any

import pytest
from open_bug import expect_open_bug
from programs import BUILD_DIRECTORY, SOURCE_DIRECTORY
from search_bound.replay import ReplayCommand, check_answers, run_replay
from search_bound.scenario import decode_scenario
from search_bound.trace import build_trace

Fault = dict[str, Any]


def make_fault(
    kind: str, start_s: float, end_s: float, size_s: float, weights: tuple[int, int]
) -> Fault:
    fault = {"kind": kind, "servers": list(range(6)), "seed": 65, "weights": weights}
    return fault | {"start_s": start_s, "end_s": end_s, "size_s": size_s}


def make_crash(start_s: float) -> Fault:
    return make_fault("restart", start_s, start_s + 0.1, 3.7, (0, 0)) | {"seed": 0}


def compute_answered_share(
    poll_interval_s: int, faults: list[Fault], route_floors: str = "true"
) -> float:
    path = SOURCE_DIRECTORY / "scenarios/regressions/search/crash-at-detour-start.json"
    fields = json.loads(path.read_text()) | {"duration_s": 360, "poll_interval_s": poll_interval_s}
    fields["faults"] = [
        make_fault("tandem_queues", 0, 400, 40e-6, (1, 1)),
        make_fault("detour", 100, 400, 3e-3, (1, 0)),
        *faults,
    ]
    scenario = decode_scenario(json.dumps(fields).encode())
    trace = build_trace(scenario)
    command = ReplayCommand(BUILD_DIRECTORY / "bin/curlewctl", route_floors)
    query_counts = check_answers(trace, run_replay(command, scenario, trace)).query_counts
    return query_counts["answered"] / query_counts["all"]


FLAPS = [make_fault("detour", time_s, time_s + 10, 5e-4, (0, 1)) for time_s in range(112, 360, 20)]


@pytest.mark.parametrize(
    ("poll_interval_s", "control_faults", "added_faults", "min_share"),
    [
        pytest.param(1, [], FLAPS, 0.55, id="flaps"),
        pytest.param(
            4,
            [make_fault("detour", 160, 400, 5e-4, (1, 0))],
            [make_crash(163)],
            0.4,
            id="crash_after_step",
        ),
        pytest.param(1, [], list(map(make_crash, range(120, 350, 10))), 0.77, id="crashes"),
    ],
)
def test_faults_during_a_detour_keep_the_answers(
    poll_interval_s: int, control_faults: list[Fault], added_faults: list[Fault], min_share: float
) -> None:
    all_faults = control_faults + added_faults
    assert compute_answered_share(poll_interval_s, all_faults, "quiet_direction") > 0.98
    control_share = compute_answered_share(poll_interval_s, control_faults)
    answered_share = compute_answered_share(poll_interval_s, all_faults)
    assert control_share > 0.95
    expect_open_bug(
        answered_share,
        is_correct=answered_share > control_share - 0.05,
        has_symptom=answered_share > min_share,
        journal_file="journal/bug-hidden-drift-ends-carried-answers.md",
    )
