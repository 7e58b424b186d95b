"""Load shedding, as docs/reference/polling.md describes it. Its answers count under promise 1."""

from check_promises.checks.verdict import Verdict
from check_promises.record import Record

# The mean load is documented as up to 0.9. A period of 40 s has only about 50 requests.
_MAX_LOAD = 1.1
_MIN_REQUEST_SHARE = 0.5


def check_shedding(record: Record, verdict: Verdict) -> None:
    events = record.find_events("overload")
    for event in events:
        host, duration_s = event["subject"], event["duration_s"]
        load = max(event["overloaded_request_counts"]) * event["service_time_s"] / duration_s
        if load > _MAX_LOAD:
            verdict.add_violation("shedding", host, f"a server's load stayed at {load:.2f}")
        verdict.evidence.append(f"{host}: an overloaded server's load fell to {load:.2f}")
        share = min(event["other_request_counts"]) * event["poll_interval_s"] / duration_s
        if share < _MIN_REQUEST_SHARE:
            detail = f"an idle server got {share:.0%} of its regular polls"
            verdict.add_violation("shedding_isolation", host, detail)
    if record.has_role("full"):
        verdict.require_count(len(events), "overloads of servers")
