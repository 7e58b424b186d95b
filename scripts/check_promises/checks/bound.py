"""Promise 1: the bound holds true time, and past 1 ms there is no number."""

import bisect
import itertools

from check_promises.checks.audit import check_audits
from check_promises.checks.claims import check_claims
from check_promises.checks.fault_coverage import check_fault_pairs
from check_promises.checks.ground_truth import GroundTruth
from check_promises.checks.shedding import check_shedding
from check_promises.checks.verdict import Verdict
from check_promises.record import Record, sort_answers

# Only a route_compensated bound is statistical. One wrong proved answer is a violation.
MIN_COVERAGE = 0.999
MAX_BOUND_NS = 1_000_000
# Fewer answers cannot show a coverage of 99.9%.
MIN_ANSWER_COUNT = 1000
# Over 5 s, the system clock gives the true rate to about 0.1 ppm.
_RATE_PERIOD_NS = 5 * 10**9


def check_bound(record: Record, truth: GroundTruth) -> Verdict:
    verdict = Verdict("bound")
    for host in truth.unknown_hosts:
        verdict.require(False, f"consistent ground truth for {host}")
    answer_count = sum(check_coverage(record, truth, host, verdict) for host in truth.hosts)
    verdict.require_count(answer_count, f"answers on {len(truth.hosts)} hosts")
    expiry_count = sum(_check_limit(record, host, verdict) for host in truth.hosts)
    verdict.require_count(expiry_count, "times that a probe saw a bound grow to unsynchronized")
    period_count = sum(_check_rate(record, truth, host, verdict) for host in truth.hosts)
    verdict.require_count(period_count, "rate bounds compared with the true rate")
    verdict.require_faults(record, "server kill", "server pause", "host cut-off", "one-way detour")
    verdict.require_faults(
        record, *(f"suspend, daemon {state}" for state in ("running", "paused", "dead"))
    )
    default_count = sum(not host["is_interleaved"] for host in truth.hosts.values())
    verdict.require_count(default_count, "hosts without interleaved mode")
    verdict.require_faults(
        record, "changed configuration", "corrected configuration", "disproved declarations"
    )
    verdict.require_faults(
        record,
        "changed routes of source ports",
        "NTS server restart and pause",
        "disturbed NIC clocks",
    )
    verdict.require_faults(
        record,
        *(f"relay {fault}" for fault in ("kill", "pause", "cut-off", "lie")),
        *(f"PTP server {fault}" for fault in ("kill", "pause", "cut-off", "unlock", "lie")),
    )
    check_claims(record, truth, verdict)
    check_audits(record, truth, verdict)
    check_shedding(record, verdict)
    check_fault_pairs(record, verdict)
    paths = record.find_events("interleaved_path")
    verdict.require_count(len(paths), "scripted paths with interleaved replies to changing ports")
    if record.has_role("clock-hosts"):
        answers = (answer for host in truth.hosts for answer in record.get_answers(host))
        verdict.require_count(
            sum(answer.is_converted for answer in answers), "recorded conversions of system times"
        )
    return verdict


def check_coverage(record: Record, truth: GroundTruth, host: str, verdict: Verdict) -> int:
    """Returns the answer count. One uncovered answer counts against its whole window."""
    answer_count = uncovered_count = 0
    example = None
    has_proved_miss = False
    for window in record.find_windows_in_fault_model(host):
        answer_count += window.answer_count
        if misses := [answer for answer in window.extremes if not truth.is_covered(host, answer)]:
            uncovered_count += window.answer_count
            example = example or misses[0]
            has_proved_miss |= not window.compensated_count or any(
                answer.is_proved for answer in misses
            )
    verdict.require(answer_count >= MIN_ANSWER_COUNT, f"{MIN_ANSWER_COUNT} answers on {host}")
    if example:
        coverage = 1 - uncovered_count / answer_count
        detail = f"coverage is {coverage:.3%}; the first miss is {example}"
        if has_proved_miss or coverage < MIN_COVERAGE:
            verdict.add_violation("coverage", host, detail)
        else:
            verdict.evidence.append(f"{host}: {detail}")
    return answer_count


def _check_limit(record: Record, host: str, verdict: Verdict) -> int:
    """Returns how often a window with a wide bound preceded one with no answer."""
    windows = record.windows[host]
    if any(window.leaked_number_count for window in windows):
        verdict.add_violation("limit", host, "an unsynchronized read has a time")
    is_compensated = any(window.compensated_count for window in windows)
    if is_compensated and not record.find_events("route_floors_enabled", subject=host):
        verdict.add_violation("proved_by_default", host, "a route_compensated answer")
    for answer in record.get_answers(host):
        is_ordered = answer.earliest_ns <= answer.time_ns <= answer.latest_ns
        if answer.bound_ns > MAX_BOUND_NS or not is_ordered:
            verdict.add_violation("limit", host, f"invalid or oversized interval in {answer}")
    return sum(
        any(answer.bound_ns > MAX_BOUND_NS / 2 for answer in window.extremes)
        for window, successor in itertools.pairwise(windows)
        if successor.answer_count == 0
    )


def _find_counter_changes(record: Record, host: str) -> list[int]:
    """Readers move to another counter between that fault and the next status, so both count."""
    times_ns = []
    is_changing = False
    for event in record.find_events("daemon_start", "fault", "status", subject=host):
        is_changing |= event.get("fault") in ("changed counter", "stopped counter")
        if is_changing or event.get("has_new_page"):
            times_ns.append(event["time_ns"])
        is_changing &= event["kind"] != "status"
    return times_ns


def _check_rate(record: Record, truth: GroundTruth, host: str, verdict: Verdict) -> int:
    """Checks that each period's mean rate is within its rate bounds. Returns the period count."""
    statuses = record.find_events("status", subject=host)
    change_times = _find_counter_changes(record, host)
    frequencies = {
        bisect.bisect(change_times, status["time_ns"]): status["ticks_per_second"]
        for status in statuses
    }
    period_count = 0
    windows = record.find_windows_in_fault_model(host)
    for (counter_index, _), group in itertools.groupby(
        (answer for answer in sort_answers(windows) if answer.counter),
        lambda answer: (
            bisect.bisect(change_times, answer.after_ns),
            answer.before_ns // _RATE_PERIOD_NS,
        ),
    ):
        answers = list(group)
        start, end = truth.get_limits(host, answers[0]), truth.get_limits(host, answers[-1])
        if end[0] - start[1] < _RATE_PERIOD_NS / 2 or counter_index not in frequencies:
            continue
        period_count += 1
        nominal_ns = (answers[-1].counter - answers[0].counter) * 1e9 / frequencies[counter_index]
        min_ppb = (nominal_ns / (end[1] - start[0]) - 1) * 1e9
        max_ppb = (nominal_ns / (end[0] - start[1]) - 1) * 1e9
        if all(answer.rate_ppb + answer.rate_bound_ppb < min_ppb for answer in answers) or all(
            answer.rate_ppb - answer.rate_bound_ppb > max_ppb for answer in answers
        ):
            detail = f"the true rate is {min_ppb:.0f} to {max_ppb:.0f} ppb after {answers[0]}"
            verdict.add_violation("rate", host, detail)
    return period_count
