"""Load shedding, as docs/reference/polling.md describes it. Its answers count under promise 1."""

import statistics

from check_promises.checks.verdict import Verdict
from check_promises.record import Record

# The mean load is documented as up to 0.9. A period of 40 s has only about 50 requests.
_MAX_LOAD = 1.1
# A loaded machine delays single servers, which then shed polls too, so the median counts.
_MIN_REQUEST_SHARE = 0.5


def check_shedding(record: Record, verdict: Verdict) -> None:
    events = record.find_events("overload")
    shares = []
    for event in events:
        host, duration_s = event["subject"], event["duration_s"]
        load = max(event["overloaded_request_counts"]) * event["service_time_s"] / duration_s
        if load > _MAX_LOAD:
            verdict.add_violation("shedding", host, f"a server's load stayed at {load:.2f}")
        counts = event["other_request_counts"]
        shares += [count * event["poll_interval_s"] / duration_s for count in counts]
        verdict.evidence.append(f"{host}: load of {load:.2f}, {counts} requests to idle servers")
    if shares and (share := statistics.median(shares)) < _MIN_REQUEST_SHARE:
        detail = f"idle servers got {share:.0%} of their regular polls"
        verdict.add_violation("shedding_isolation", events[0]["subject"], detail)
    if record.has_role("full"):
        verdict.require_count(len(events), "overloads of servers")
