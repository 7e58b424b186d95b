"""Promise 3: a host's time never goes backward."""

from check_promises.checks.verdict import Verdict
from check_promises.record import Answer, Record

_REQUIRED_FAULTS = (
    "daemon kill",
    "daemon pause",
    "daemon reload",
    "deleted runtime directory",
    "host reboot",
    "host disk empty",
    "host disk old",
)


def check_monotonic(record: Record) -> Verdict:
    verdict = Verdict("monotonic")
    spanned_faults = []
    for host in record.get_hosts():
        answers = record.get_answers(host)
        verdict.require(answers, f"answers on {host}")
        _check_order(host, [answer for answer in answers if not answer.is_converted], verdict)
        spanned_faults += [
            event["fault"]
            for event in record.find_events("fault", subject=host)
            if answers and answers[0].after_ns < event["time_ns"] < answers[-1].before_ns
        ]
    verdict.require_count(len(spanned_faults), "host faults with answers before and after")
    for fault in _REQUIRED_FAULTS:
        verdict.require(fault in spanned_faults, f"answers around the fault '{fault}'")
    return verdict


def _check_order(host: str, answers: list[Answer], verdict: Verdict) -> None:
    # A power loss can reset the probes' shared floor, so the recorded answers are compared too.
    unfinished = sorted(answers, key=lambda answer: answer.after_ns, reverse=True)
    recorded_floor_ns = 0
    for answer in answers:
        while unfinished and unfinished[-1].after_ns < answer.before_ns:
            recorded_floor_ns = max(recorded_floor_ns, unfinished.pop().time_ns)
        step_ns = max(recorded_floor_ns, answer.floor_ns) - answer.time_ns
        if step_ns > 0:
            verdict.add_violation("order", host, f"backward step of {step_ns} ns at {answer}")
