"""Promise 2: with two liars in any 3 minutes, estimates stay within the honest bound.

The honest bound is that of a control host on the same machine, whose two liars are silent. It polls
at other instants, so the comparison is by period and not by answer.
"""

from collections import defaultdict

from check_promises.checks.bound import check_coverage
from check_promises.checks.ground_truth import GroundTruth
from check_promises.checks.verdict import Verdict
from check_promises.record import Answer, Record

_CONTROL_LIE = "silent"
# Several polls, so that both hosts go through their whole range of bounds.
_PERIOD_NS = 5 * 10**9
# Two hosts' samples differ in age and round-trip time.
_MAX_WIDTH_RATIO = 1.5
_MIN_LIE_COUNT = 8


def check_liars(record: Record, truth: GroundTruth) -> Verdict:
    verdict = Verdict("liars")
    told_lies = {
        event["subject"]
        for event in record.find_events("lies")
        if event["reply_count"] >= _MIN_LIE_COUNT
    }
    controls = {
        host["machine"]: _group_by_period(record.get_answers(name))
        for name, host in truth.hosts.items()
        if host["lie"] == _CONTROL_LIE and not host["has_faults"]
    }
    answer_count = period_count = 0
    for name, host in truth.hosts.items():
        if host["lie"] == _CONTROL_LIE:
            continue
        verdict.require(host["lie"] in told_lies, f"lying replies to {name}")
        answer_count += check_coverage(record, truth, name, verdict)
        if not host["has_faults"]:
            control = controls.get(host["machine"], {})
            periods = _group_by_period(record.get_answers(name))
            common_periods = sorted(periods.keys() & control.keys())
            verdict.require(common_periods, f"answers of a control host beside {name}")
            period_count += len(common_periods)
            for period in common_periods:
                _compare_period(truth, name, periods[period], control[period], verdict)
    verdict.require_count(answer_count, f"answers under {len(told_lies)} kinds of lie")
    verdict.require_count(period_count, "periods compared with a host whose liars are silent")
    return verdict


def _group_by_period(answers: list[Answer]) -> dict[int, list[Answer]]:
    """Omits periods whose answers span less than half of it."""
    periods = defaultdict(list)
    for answer in answers:
        periods[answer.before_ns // _PERIOD_NS].append(answer)
    return {
        period: group
        for period, group in periods.items()
        if group[-1].before_ns - group[0].before_ns >= _PERIOD_NS / 2
    }


def _compare_period(
    truth: GroundTruth, host: str, answers: list[Answer], control: list[Answer], verdict: Verdict
) -> None:
    honest_bound_ns = max(answer.bound_ns for answer in control)
    worst = max(answers, key=lambda answer: truth.get_error_ns(host, answer))
    if (error_ns := truth.get_error_ns(host, worst)) > honest_bound_ns:
        detail = f"error of {error_ns} ns, honest bound of {honest_bound_ns} ns: {worst}"
        verdict.add_violation("honest_bound", host, detail)
    honest_width_ns = max(answer.width_ns for answer in control)
    narrowest = min(answers, key=lambda answer: answer.width_ns)
    if narrowest.width_ns > _MAX_WIDTH_RATIO * honest_width_ns:
        detail = f"width of {narrowest.width_ns} ns, honest {honest_width_ns} ns: {narrowest}"
        verdict.add_violation("honest_width", host, detail)
