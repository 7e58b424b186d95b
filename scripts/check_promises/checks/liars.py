"""Promise 2: with two liars in any 3 minutes, estimates stay within the honest bound.

There are two references. One is a control host on the same machine, whose two liars are silent. It
polls at other instants, so that comparison is by period and not by answer. The other is a replay of
the host's own exchanges without those of the liars.
"""

from collections import defaultdict

from check_promises.checks.bound import MAX_BOUND_NS, check_coverage
from check_promises.checks.ground_truth import GroundTruth
from check_promises.checks.verdict import Verdict
from check_promises.record import Answer, Record

_CONTROL_LIE = "silent"
# Several polls, so that both hosts go through their whole range of bounds.
_PERIOD_NS = 5 * 10**9
# Two hosts' samples differ in age and round-trip time.
_MAX_WIDTH_RATIO = 1.5
# With the same exchanges, only the instants at which the page is updated differ.
_MAX_REPLAYED_WIDTH_RATIO = 1.1
_UPDATE_INTERVAL_NS = 2 * 10**9
_MIN_LIE_COUNT = 8


def check_liars(record: Record, truth: GroundTruth) -> Verdict:
    verdict = Verdict("liars")
    told_lies = {
        event["subject"]
        for event in record.find_events("lies")
        if event["reply_count"] >= _MIN_LIE_COUNT
    }
    controls = {
        host["machine"]: name
        for name, host in truth.hosts.items()
        if host["lie"] == _CONTROL_LIE and not host["has_faults"]
    }
    answer_count = period_count = 0
    replayed_counts = {False: 0, True: 0}
    for name, host in truth.hosts.items():
        if host["lie"] == _CONTROL_LIE:
            continue
        verdict.require(host["lie"] in told_lies, f"lying replies to {name}")
        answer_count += check_coverage(record, truth, name, verdict)
        if not host["has_faults"]:
            control_host = controls.get(host["machine"], "")
            control = _group_by_period(record.get_answers(control_host))
            periods = _group_by_period(record.get_answers(name))
            common_periods = sorted(periods.keys() & control.keys())
            verdict.require(common_periods, f"answers of a control host beside {name}")
            period_count += len(common_periods)
            for period in common_periods:
                _compare_period(truth, name, periods[period], control[period], verdict)
        for event in record.find_events("replay", subject=name):
            # Random faults can meet open bugs of this promise, and the tests run the short form.
            if not host["has_faults"] or record.has_role("full"):
                _compare_replays(name, event["widths_ns"], verdict)
                replayed_counts[host["has_faults"]] += len(event["widths_ns"])
    verdict.require_count(answer_count, f"answers under {len(told_lies)} kinds of lie")
    verdict.require_count(period_count, "periods compared with a host whose liars are silent")
    verdict.require_count(replayed_counts[False], "widths compared with a replay without the liars")
    if record.has_role("full"):
        verdict.require_count(replayed_counts[True], "such widths of hosts with faults")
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


def _compare_replays(host: str, rows: list[list[int]], verdict: Verdict) -> None:
    """A row is a time, the width with the liars or None, and the width without them."""
    for time_ns, width_ns, _ in rows:
        honest_width_ns = max(row[2] for row in rows if abs(row[0] - time_ns) < _UPDATE_INTERVAL_NS)
        if (width_ns or MAX_BOUND_NS) > _MAX_REPLAYED_WIDTH_RATIO * honest_width_ns:
            detail = f"width of {width_ns} ns at {time_ns}, honest {honest_width_ns} ns"
            verdict.add_violation("replayed_width", host, detail)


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
