"""Replays a scenario, checks each answer against ground truth, and minimizes failing scenarios."""

import io
import subprocess
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import numpy as np

from .quiet_assumption import classify_answers, find_assumption_starts
from .scenario import Floats, Integers, Mask, Scenario
from .trace import Trace, build_trace

# A single answer that breaks one of these rules fails the search.
VIOLATIONS = ("coverage", "rate", "order", "limit")
# A wrong answer outside the assumption of route_floors = "quiet_direction" breaks no promise.
OUTSIDE_ASSUMPTION = "assumption"
# These break no promise. They are reported from MIN_WEAKNESS_QUERIES queries in a trace.
WEAKNESSES = ("accuracy", "availability", "recovery")
RULES = (*VIOLATIONS, OUTSIDE_ASSUMPTION, *WEAKNESSES)
MIN_WEAKNESS_QUERIES = 60
TARGET_NS = 50_000
MAX_BOUND_NS = 1_000_000
RECOVERY_CHECK_S = 60


@dataclass(frozen=True)
class Outcome:
    # The description of each rule that the trace breaks.
    findings: dict[str, str]
    query_counts: Counter[str]


@dataclass(frozen=True)
class ReplayCommand:
    curlewctl: Path
    route_floors: str  # The value of --route-floors.

    def make_arguments(self, scenario: Scenario) -> list[str]:
        options = [
            f"--tolerated-liars={scenario.tolerated_liars}",
            f"--route-floors={self.route_floors}",
        ]
        return [str(self.curlewctl), "replay", *options, "-"]


def run_replay(replay: ReplayCommand, scenario: Scenario, trace: Trace) -> list[str]:
    """Returns the output row of each query."""
    command = replay.make_arguments(scenario)
    result = subprocess.run(command, input=trace.text, capture_output=True, text=True, check=False)
    rows = result.stdout.splitlines()[1:]
    if result.returncode != 0 or len(rows) != len(trace.query_s):
        raise RuntimeError(
            f"seed {scenario.seed}: {command[0]} answered {len(rows)} of {len(trace.query_s)} "
            f"queries and exited with code {result.returncode}: {result.stderr}"
        )
    return rows


def parse_answers(rows: list[str]) -> tuple[Mask, Integers, Integers, Integers, Floats, Floats]:
    """Returns whether each row is an answer, and its time, ends, rate and rate bound."""
    is_answered = np.array([",unsynchronized," not in row for row in rows])
    text = "\n".join(rows).replace("unsynchronized,,,,,", "unsynchronized,0,0,0,0,0")
    time_ns, earliest_ns, latest_ns, rate_ppb, rate_bound_ppb = np.loadtxt(
        io.StringIO(text), dtype="i8,i8,i8,f8,f8", delimiter=",", usecols=range(2, 7), unpack=True
    )
    return is_answered, time_ns, earliest_ns, latest_ns, rate_ppb, rate_bound_ppb


def measure_misses(replay: ReplayCommand, scenario: Scenario) -> tuple[Floats, Integers]:
    """Returns each answer's time in the trace, and how far true time is outside its interval."""
    trace = build_trace(scenario)
    is_answered, _, earliest_ns, latest_ns, _, _ = parse_answers(
        run_replay(replay, scenario, trace)
    )
    outside_ns = np.maximum(earliest_ns - trace.true_time_ns, trace.true_time_ns - latest_ns)
    return trace.query_s[is_answered], np.maximum(outside_ns[is_answered], 0)


def find_exempt_answers(
    replay: ReplayCommand, scenario: Scenario, trace: Trace, rows: list[str], is_wrong: Mask
) -> Mask:
    """Returns which of the wrong answers are flagged and outside the quiet-direction assumption."""
    is_answered, _, *ends_ns, _, _ = parse_answers(rows)
    _, _, *proved_ends_ns, _, _ = parse_answers(
        run_replay(replace(replay, route_floors="false"), scenario, trace)
    )
    is_proved = is_answered & np.equal(ends_ns, proved_ends_ns).all(axis=0)
    is_exempt: Mask = is_wrong & ~is_proved
    starts_s = find_assumption_starts(trace.query_s, is_proved)[is_exempt]
    is_inside = classify_answers(
        trace.paths, scenario.tolerated_liars, trace.query_s[is_exempt], starts_s
    )
    is_inside &= np.maximum(starts_s, 0) >= scenario.fault_model_start_s
    is_exempt[is_exempt] = ~is_inside
    return is_exempt


def check_answers(
    trace: Trace, rows: list[str], find_exempt: Callable[[Mask], Mask] = np.zeros_like
) -> Outcome:
    """`find_exempt` selects, from the wrong answers, those that break no promise."""
    is_answered, time_ns, earliest_ns, latest_ns, rate_ppb, rate_bound_ppb = parse_answers(rows)
    error_ns = np.abs(time_ns - trace.true_time_ns) * is_answered
    bound_ns = np.maximum(latest_ns - time_ns, time_ns - earliest_ns)
    is_accurate = is_answered & (error_ns <= TARGET_NS)
    findings = {}

    def record_finding(rule: str, is_failing: Mask, amounts: Floats, unit: str) -> None:
        times_s = trace.query_s[is_failing]
        if len(times_s) >= (MIN_WEAKNESS_QUERIES if rule in WEAKNESSES else 1):
            findings[rule] = f"{len(times_s)} queries from {times_s[0]:.1f} to {times_s[-1]:.1f} s"
            if max_amount := amounts[is_failing].max():
                findings[rule] += f", by up to {max_amount:,.0f} {unit}"

    outside_ns = np.maximum(earliest_ns - trace.true_time_ns, trace.true_time_ns - latest_ns)
    limit_excesses_ns = (bound_ns - MAX_BOUND_NS, earliest_ns - time_ns, time_ns - latest_ns)
    rate_excess_ppb = np.abs(rate_ppb - trace.true_rate_ppb) - rate_bound_ppb
    is_promised = is_answered & trace.is_inside_fault_model
    is_wrong = is_promised & ((outside_ns > 0) | (rate_excess_ppb > 0))
    if is_wrong.any():
        is_exempt = find_exempt(is_wrong)
        record_finding(OUTSIDE_ASSUMPTION, is_exempt, np.maximum(outside_ns, 0), "ns")
        is_promised &= ~is_exempt
    for rule, excess, unit in (
        ("coverage", outside_ns, "ns"),
        ("rate", rate_excess_ppb, "ppb"),
        ("order", np.maximum.accumulate(time_ns) - time_ns, "ns"),
        ("limit", np.max(limit_excesses_ns, axis=0), "ns"),
    ):
        is_checked = is_answered if rule in ("order", "limit") else is_promised
        record_finding(rule, is_checked & ~(excess <= 0), excess, unit)
    is_avoidable_miss = trace.has_clean_majority & ~is_accurate
    is_final = trace.query_s > trace.query_s[-1] - RECOVERY_CHECK_S
    record_finding("accuracy", is_avoidable_miss & is_answered, error_ns, "ns")
    record_finding("availability", is_avoidable_miss & ~is_answered, error_ns, "ns")
    record_finding("recovery", is_avoidable_miss & is_final, error_ns, "ns")
    masks = {
        "all": np.ones_like(is_answered),
        "answered": is_answered,
        "within 50 us": is_accurate,
        "bound within 50 us": is_answered & (bound_ns <= TARGET_NS),
        "clean majority": trace.has_clean_majority,
        "missed with a clean majority": is_avoidable_miss,
    }
    return Outcome(findings, Counter({name: int(mask.sum()) for name, mask in masks.items()}))


def check_scenario(replay: ReplayCommand, scenario: Scenario) -> Outcome:
    trace = build_trace(scenario)
    rows = run_replay(replay, scenario, trace)
    if replay.route_floors != "quiet_direction":
        return check_answers(trace, rows)
    return check_answers(trace, rows, partial(find_exempt_answers, replay, scenario, trace, rows))


def list_simplifications(scenario: Scenario) -> Iterator[Scenario]:
    """Yields simpler scenarios, each of which is inside the fault model if `scenario` is."""
    faults = scenario.faults
    removed_count = len(faults)
    while removed_count > 0:
        for index in reversed(range(0, len(faults), removed_count)):
            yield replace(scenario, faults=faults[:index] + faults[index + removed_count :])
        removed_count //= 2
    yield replace(scenario, oscillator="constant")
    yield replace(scenario, poll_interval_s=1)
    yield replace(scenario, has_declarations=False)
    yield replace(scenario, servers=[replace(server, error_share=0) for server in scenario.servers])


def minimize_scenario(replay: ReplayCommand, scenario: Scenario, rule: str) -> Scenario:
    """Simplifies `scenario` for as long as it still breaks `rule`."""
    for candidate in list_simplifications(scenario):
        if candidate != scenario and rule in check_scenario(replay, candidate).findings:
            return minimize_scenario(replay, candidate, rule)
    return scenario
