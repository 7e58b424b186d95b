"""Promise 4: a calibration is saved only once durable, and a restart resumes from its rate."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field

from check_promises.checks.verdict import Verdict
from check_promises.record import Answer, Event, Record

# The tolerance of bench/docs/score.md for exchanges that precede the first answer.
_RATE_TOLERANCE_PPB = 2000
_RATE_TOLERANCE_PPB_PER_S = 100
# A daemon that starts this soon after a save may wait for the ceiling, and relearn meanwhile.
# Its first answer shows the saved rate only if it comes promptly.
_CEILING_S = 30
_PROMPT_ANSWER_S = 10


@dataclass
class DaemonRun:
    start: Event
    previous_save: Event | None  # The last status with a save on the same disk.
    statuses: list[Event] = field(default_factory=list)
    end_ns: float = math.inf


def check_calibration(record: Record) -> Verdict:
    verdict = Verdict("calibration")
    load_count = rate_count = sync_fault_count = 0
    for host in record.get_hosts():
        answers = record.get_answers(host)
        for run in _find_daemon_runs(record, host):
            if run.statuses:
                load_count += _check_load(run, verdict)
                rate_count += _check_first_rate(run, answers, verdict)
                sync_fault_count += _check_sync_fault(run, verdict)
    verdict.require_count(load_count, "restarts after a reported save")
    verdict.require_count(rate_count, "first answers on a new page compared with the saved rate")
    verdict.require_count(sync_fault_count, "daemons that tried to save while fsync failed")
    return verdict


def _find_daemon_runs(record: Record, host: str) -> Iterator[DaemonRun]:
    run = last_save = None
    for event in record.find_events("daemon_start", "status", "fault", subject=host):
        if event["kind"] == "daemon_start":
            if run:
                run.end_ns = event["time_ns"]
                yield run
            run = DaemonRun(event, last_save)
        elif event["kind"] == "status" and run:
            run.statuses.append(event)
            last_save = event if event["saved_calibration"] else last_save
        elif event.get("fault", "").startswith(("host disk", "changed counter")):
            last_save = None
    if run:
        yield run


# Each of the following returns whether `run` exercised its rule.


def _check_load(run: DaemonRun, verdict: Verdict) -> bool:
    if not run.previous_save:
        return False
    saved, loaded = run.previous_save["saved_calibration"], run.statuses[0]["loaded_calibration"]
    if not loaded or (loaded["sequence"] <= saved["sequence"] and loaded != saved):
        detail = f"saved {saved}, but loaded {loaded} at {run.start['time_ns']}"
        verdict.add_violation("durable_save", run.start["subject"], detail)
    return True


def _check_first_rate(run: DaemonRun, answers: list[Answer], verdict: Verdict) -> bool:
    if not run.previous_save or not run.start["has_new_page"]:
        return False
    start_ns = run.start["time_ns"]
    saved = run.statuses[0]["loaded_calibration"] or run.previous_save["saved_calibration"]
    first = next((answer for answer in answers if start_ns < answer.after_ns < run.end_ns), None)
    if not first or saved["rate_ppb"] is None:
        return False
    elapsed_s = (first.after_ns - start_ns) / 1e9
    save_age_s = (start_ns - run.previous_save["time_ns"]) / 1e9
    if save_age_s < _CEILING_S and elapsed_s > _PROMPT_ANSWER_S:
        return False
    tolerance_ppb = _RATE_TOLERANCE_PPB + _RATE_TOLERANCE_PPB_PER_S * elapsed_s
    if abs(first.rate_ppb - saved["rate_ppb"]) > tolerance_ppb:
        detail = f"saved {saved}, but the first answer, after {elapsed_s:.3f} s, is {first}"
        verdict.add_violation("saved_rate", run.start["subject"], detail)
    return True


def _check_sync_fault(run: DaemonRun, verdict: Verdict) -> bool:
    if not run.start["has_sync_fault"]:
        return False
    if saved := run.statuses[-1]["saved_calibration"]:
        detail = f"reported {saved} as saved without a completed fsync"
        verdict.add_violation("synced_save", run.start["subject"], detail)
    return bool(saved or run.statuses[-1]["failed_save_count"])
