"""Promise 1 for the ordering calls, the replies of relays, and recorded and refined events."""

from collections import Counter

from check_promises.checks.ground_truth import GroundTruth
from check_promises.checks.verdict import Verdict
from check_promises.record import Record

RULES = (
    "commit_timestamp",
    "commit_wait",
    "has_passed",
    "has_not_arrived",
    "recorded_interval",
    "wide_interval",
    "refined_interval",
    "relay_reply",
)


def check_claims(record: Record, truth: GroundTruth, verdict: Verdict) -> None:
    """One false claim is a violation."""
    counts: Counter[str] = Counter()
    for host in truth.hosts:
        for count, claim in record.find_claims_in_fault_model(host):
            counts[claim.rule] += count
            if (miss_ns := claim.get_miss_ns(*truth.get_limits(host, claim))) > 0:
                verdict.add_violation(claim.rule, host, f"false by {miss_ns} ns: {claim}")
    for rule in RULES:
        verdict.require_count(counts[rule], f"claims of the rule {rule}")
    for event in record.find_events("merge"):
        served_ids, refined_ids = event["event_ids"]
        if event["changed_count"]:
            detail = f"refinement changed the times of {event['changed_count']} events"
            verdict.add_violation("merged_event", event["subject"], detail)
        if (
            not event["confirmed_count"] <= len(served_ids) <= event["max_event_count"]
            or sorted(served_ids) != list(range(len(served_ids)))
            or refined_ids != served_ids
        ):
            detail = (
                f"{event['confirmed_count']} events were confirmed, but the merge has "
                f"{len(served_ids)} as served and {len(refined_ids)} refined, or other ones"
            )
            verdict.add_violation("merged_event", event["subject"], detail)
