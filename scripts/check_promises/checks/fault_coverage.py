"""Which pairs of faults overlapped, and what the clients got, for each value of `route_floors`."""

import itertools
import json
from collections import Counter

from fault_pairs import NODE_FAULT_KINDS, FaultPeriod, Pair, count_pairs, format_pairs, make_pair

from check_promises.checks import claims
from check_promises.checks.verdict import Verdict
from check_promises.record import Record

_ROUTE_FLOORS_VALUES = (False, True, "quiet_direction")
_FAULTS = (
    *(f"{component} {kind}" for component in ("daemon", "relay") for kind in NODE_FAULT_KINDS),
    *(f"PTP {kind}" for kind in ("kill", "pause", "cut-off")),
    *(f"writer {kind}" for kind in ("kill", "pause")),
)


def get_process(fault: str) -> str:
    """Returns what the fault occupies: a component, or the link of the daemon or the relay."""
    component, kind = fault.split(" ", 1)
    return f"{component} link" if kind == "cut-off" and component != "PTP" else component


REQUIRED_PAIRS = [
    make_pair(first, second)
    for first, second in itertools.combinations(_FAULTS, 2)
    if get_process(first) != get_process(second)
]


def check_fault_pairs(record: Record, verdict: Verdict) -> None:
    """The full form must exercise every pair and every kind of answer with each value."""
    for value in _ROUTE_FLOORS_VALUES if record.has_role("full") else ():
        suffix = f"with route_floors = {json.dumps(value)}"
        hosts = _find_hosts(record, value)
        absent_pairs = sorted(set(REQUIRED_PAIRS) - _count_host_pairs(record, hosts).keys())
        verdict.require(not absent_pairs, f"the pairs {absent_pairs} {suffix}")
        counts = _count_results(record, hosts)
        for name in [*claims.RULES, *(["route_compensated"] if value else [])]:
            verdict.require(counts[name], f"{name} {suffix}")


def print_fault_pairs(record: Record) -> None:
    for value in _ROUTE_FLOORS_VALUES:
        hosts = _find_hosts(record, value)
        print(
            f"\nPairs of faults on the {len(hosts)} hosts with route_floors = {json.dumps(value)}"
        )
        required_pairs = REQUIRED_PAIRS if record.has_role("full") else []
        print(format_pairs(_count_host_pairs(record, hosts), required_pairs))
        counts = _count_results(record, hosts)
        print("  " + ", ".join(f"{count:,} {name}" for name, count in sorted(counts.items())))


def _find_hosts(record: Record, value: object) -> list[str]:
    return [name for name, host in record.get_hosts().items() if host["route_floors"] == value]


def _count_host_pairs(record: Record, hosts: list[str]) -> Counter[Pair]:
    counts: Counter[Pair] = Counter()
    for host in hosts:
        counts += count_pairs(
            FaultPeriod(
                item["fault"], item["process"], item["start_ns"] / 1e9, item["end_ns"] / 1e9
            )
            for item in record.find_events("fault_period", subject=host)
        )
    return counts


def _count_results(record: Record, hosts: list[str]) -> Counter[str]:
    counts: Counter[str] = Counter()
    for host in hosts:
        for window in record.find_windows_in_fault_model(host):
            counts["answers"] += window.answer_count
            counts["route_compensated"] += window.compensated_count
        for count, claim in record.find_claims_in_fault_model(host):
            counts[claim.rule] += count
    return counts
