"""Promise 1 for the audit: time that it passes was within its tolerance."""

from collections import Counter
from collections.abc import Iterator

from check_promises.checks.ground_truth import GroundTruth
from check_promises.checks.verdict import Verdict
from check_promises.record import Event, Record, Window, sort_answers

# The time and the ends are rounded separately, so a growing bound alternates between two values.
_ROUNDING_NS = 1


def check_audits(record: Record, truth: GroundTruth, verdict: Verdict) -> None:
    counts: Counter[str] = Counter()
    for host in truth.hosts:
        windows = record.find_windows_in_fault_model(host)
        audits = record.find_events("audit", subject=host)
        verdict.require(audits, f"an audit of {host}")
        for audit in audits:
            from_ns, to_ns = audit["period"]
            audited = [item for item in windows if from_ns < item.end_ns and item.start_ns < to_ns]
            for rule, detail in _check_audit(truth, host, audit, audited, counts):
                verdict.add_violation(rule, host, f"passed at {audit['tolerance_ns']} ns: {detail}")
    verdict.require_count(counts["served"], "answers in time that the audit passed as served")
    verdict.require_count(counts["refined"], "answers in time that only its refined bounds passed")


def _check_audit(
    truth: GroundTruth, host: str, audit: Event, windows: list[Window], counts: Counter[str]
) -> Iterator[tuple[str, str]]:
    # A new reader of a deleted page has no answer, although the host serves its other readers.
    answered = [window for window in windows if window.answer_count]
    for window in windows:
        if (
            not window.answer_count
            and _is_passed(audit, "served", window.start_ns, window.end_ns)
            and not any(
                item.start_ns < window.end_ns and window.start_ns < item.end_ns for item in answered
            )
        ):
            yield "audit_served", f"no client had an answer in {window}"
    # The audit dates an answer by its estimate, which is somewhere in its interval.
    for answer in sort_answers(windows):
        if _is_passed(audit, "served", answer.earliest_ns, answer.latest_ns):
            counts["served"] += 1
            if answer.bound_ns > audit["tolerance_ns"] + _ROUNDING_NS:
                yield "audit_served", f"the bound is {answer.bound_ns} ns in {answer}"
        if _is_passed(audit, "refined", answer.earliest_ns, answer.latest_ns):
            counts["refined"] += answer.bound_ns > audit["tolerance_ns"]
            if (error_ns := truth.get_error_ns(host, answer)) > audit["tolerance_ns"]:
                yield "audit_refined", f"the error is {error_ns} ns in {answer}"


def _is_passed(audit: Event, judge: str, start_ns: int, end_ns: int) -> bool:
    from_ns, to_ns = audit["period"]
    return bool(from_ns < start_ns and end_ns < to_ns) and not any(
        start_ns <= to_ns and from_ns <= end_ns for from_ns, to_ns in audit[judge]
    )
