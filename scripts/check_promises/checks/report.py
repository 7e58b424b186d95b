"""Runs every check on a record and prints the verdicts."""

import statistics
from collections import Counter

from check_promises.checks.bound import check_bound
from check_promises.checks.calibration import check_calibration
from check_promises.checks.fault_coverage import print_fault_pairs
from check_promises.checks.ground_truth import GroundTruth
from check_promises.checks.liars import check_liars
from check_promises.checks.monotonic import check_monotonic
from check_promises.checks.results import check_results
from check_promises.checks.verdict import Verdict
from check_promises.record import Record, sort_answers

_TARGET_ERROR_NS = 50_000


def check_record(record: Record) -> list[Verdict]:
    """Returns the verdicts in the order of the promises."""
    truth = GroundTruth(record)
    return [
        check_bound(record, truth),
        check_liars(record, truth),
        check_monotonic(record),
        check_calibration(record),
        check_results(record),
    ]


def report_promises(record: Record) -> bool:
    """Returns whether every promise was exercised and held, with no error in the workload."""
    print("Faults")
    fault_counts = Counter(event["fault"] for event in record.find_events("fault"))
    starts = Counter(
        (event["role"], event["subject"]) for event in record.find_events("role_start")
    )
    for (role, _), count in starts.items():
        if role in ("hosts", "clock-hosts", "benches"):
            fault_counts += Counter({f"restart of the {role} role": count - 1})
    for fault, count in sorted(fault_counts.items()):
        print(f"  {count:4} {fault}")
    print_fault_pairs(record)
    _print_hosts(record)
    verdicts = check_record(record)
    for number, verdict in enumerate(verdicts, start=1):
        print(f"\nPromise {number}, {verdict.promise}: {verdict.get_outcome()}")
        _print_details(verdict)
    return _print_conclusion(record, all(verdict.get_outcome() == "held" for verdict in verdicts))


def report_plants(record: Record, expected_rules: dict[str, list[str]]) -> bool:
    """Returns whether each plant broke its rules, and nothing else broke any."""
    missed_rules = [(plant, rule) for plant, rules in expected_rules.items() for rule in rules]
    has_false_alarm = False
    for number, verdict in enumerate(check_record(record), start=1):
        for rule, subject, detail in verdict.violations:
            plant = subject.rpartition(".")[2]
            if (plant, rule) in missed_rules:
                missed_rules.remove((plant, rule))
                print(f"Promise {number}, {verdict.promise}: caught {plant}\n  {rule}: {detail}")
            elif plant not in expected_rules:
                has_false_alarm = True
                print(f"Not planted: {rule} on {subject}: {detail}")
    for plant, rule in missed_rules:
        print(f"Missed: {plant} did not break the rule {rule}")
    return _print_conclusion(record, not missed_rules and not has_false_alarm)


def _print_hosts(record: Record) -> None:
    truth = GroundTruth(record)
    print(f"\n{'Host':36}{'Reads':>14}  Answered  Within 50 us  Max error, us  Truth +-us")
    for host in sorted(truth.hosts):
        windows = record.find_windows_in_fault_model(host)
        answers = sort_answers(windows)
        if not answers:
            continue
        errors_ns = {answer: truth.get_error_ns(host, answer) for answer in answers}
        read_count = sum(window.read_count for window in windows)
        answer_count = sum(window.answer_count for window in windows)
        accurate_count = sum(
            window.answer_count
            for window in windows
            if all(errors_ns[answer] <= _TARGET_ERROR_NS for answer in window.extremes)
        )
        limits = (truth.get_limits(host, answer) for answer in answers)
        uncertainty_ns = statistics.median(max_ns - min_ns for min_ns, max_ns in limits) / 2
        is_resolved = uncertainty_ns < _TARGET_ERROR_NS / 10
        accurate_share = f"{accurate_count / read_count:.2%}" if is_resolved else "unknown"
        print(
            f"{host:36}{read_count:14,}{answer_count / read_count:10.2%}{accurate_share:>14}"
            f"{max(errors_ns.values()) / 1000:15.1f}{uncertainty_ns / 1000:12.1f}"
        )


def _print_details(verdict: Verdict) -> None:
    for line in verdict.evidence:
        print(f"  {line}")
    for omission in verdict.omissions:
        print(f"  MISSING {omission}")
    counts = Counter((rule, subject) for rule, subject, _ in verdict.violations)
    for rule, subject, detail in verdict.violations:
        if count := counts.pop((rule, subject), 0):
            print(f"  VIOLATION of {rule} on {subject}, first of {count}: {detail}")


def _print_conclusion(record: Record, has_passed: bool) -> bool:
    print()
    for event in record.find_events("error"):
        has_passed = False
        print(f"ERROR in {event['subject']}: {event['message']}")
    print(f"Verdict: {'passed' if has_passed else 'failed'}")
    return has_passed
