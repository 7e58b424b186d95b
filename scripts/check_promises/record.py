"""The record of a run: the workload writes it, and the checks read nothing else."""

import bisect
import contextlib
import json
import math
import os
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from check_promises.true_time import read_true_ns

Event = dict[str, Any]
Value = TypeVar("Value")


class Answer(NamedTuple):
    """A read that gave a time, between the readings of true time `before_ns` and `after_ns`."""

    before_ns: int
    after_ns: int
    floor_ns: int  # The highest time that any probe of the host had got before this read.
    time_ns: int
    earliest_ns: int
    latest_ns: int
    counter: int  # 0 for a read through now(), which has no rate either.
    rate_ppb: float
    rate_bound_ppb: float
    is_proved: bool  # False if the answer is, or may be, `route_compensated`.

    @property
    def is_converted(self) -> bool:
        """Whether this is a converted timestamp of the system clock, which has no order."""
        return self.floor_ns < 0

    @property
    def bound_ns(self) -> int:
        return max(self.latest_ns - self.time_ns, self.time_ns - self.earliest_ns)

    @property
    def width_ns(self) -> int:
        return self.latest_ns - self.earliest_ns


class Claim(NamedTuple):
    """Some true time from `before_ns` to `after_ns` is within the limits. None is no limit."""

    rule: str
    before_ns: int
    after_ns: int
    earliest_ns: int | None
    latest_ns: int | None

    def get_miss_ns(self, min_true_ns: int, max_true_ns: int) -> float:
        """Returns a positive value if the claim is false."""
        return max(self.get_misses_ns(min_true_ns, max_true_ns))

    def get_misses_ns(self, min_true_ns: int, max_true_ns: int) -> tuple[float, float]:
        return (
            -math.inf if self.earliest_ns is None else self.earliest_ns - max_true_ns,
            -math.inf if self.latest_ns is None else min_true_ns - self.latest_ns,
        )


def write_claims(path: Path, claims: list[Claim]) -> None:
    """Appends, for each rule, the count and the claims that are extreme by each limit."""
    with path.open("a") as file:
        for rule in sorted({claim.rule for claim in claims}):
            misses = {
                claim: claim.get_misses_ns(claim.before_ns, claim.after_ns)
                for claim in claims
                if claim.rule == rule
            }
            by_earliest = max(misses, key=lambda claim: misses[claim][0])
            by_latest = max(misses, key=lambda claim: misses[claim][1])
            print(json.dumps([len(misses), by_earliest]), file=file)
            print(json.dumps([0, by_latest]), file=file)


class Window(NamedTuple):
    """Half a second of one probe's reads. probe/main.cpp selects the extreme answers."""

    start_ns: int
    end_ns: int
    read_count: int
    answer_count: int
    leaked_number_count: int
    compensated_count: int  # Of the answers of read(), which are about 1 in 50.
    extremes: list[Answer]


class Recorder:
    """Appends events to a new file in `directory`. Thread-safe."""

    def __init__(self, directory: Path, name: str) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory
        self.name = name
        self._path = directory / f"{name}.{time.time_ns()}.events"
        self._lock = threading.Lock()

    def add_event(self, kind: str, subject: str, **fields: object) -> None:
        """Returns once the event is durable, so that it survives a power loss."""
        with self._path.open("a") as file:
            with self._lock:
                event = {"time_ns": read_true_ns(), "kind": kind, "subject": subject, **fields}
                print(json.dumps(event), file=file, flush=True)
            os.fdatasync(file)

    def add_fault(self, subject: str, fault: str) -> None:
        self.add_event("fault", subject, fault=fault)

    @contextlib.contextmanager
    def record_fault_period(self, subject: str, fault: str, process: str) -> Iterator[None]:
        """The fault must be in effect from before the context's start until after its end."""
        start_ns = read_true_ns()
        yield
        fields = {"start_ns": start_ns, "end_ns": read_true_ns(), "process": process}
        self.add_event("fault_period", subject, fault=fault, **fields)

    def make_host_path(self, host: str, extension: str) -> Path:
        return self.directory / f"{host}.{time.time_ns()}.{extension}"


class Record:
    """All record files at or below `directories`. Raises ValueError for a malformed line."""

    def __init__(self, directories: list[Path]) -> None:
        self.events: list[Event] = []
        self.windows: dict[str, list[Window]] = defaultdict(list)
        self.claims: dict[str, list[tuple[int, Claim]]] = defaultdict(list)
        for directory in directories:
            if not directory.is_dir():
                raise ValueError(f"{directory}: not a directory")
            for path in directory.rglob("*.events"):
                self.events += _parse_lines(path, _parse_event)
            for path in sorted(directory.rglob("*.reads")):
                self.windows[path.name.rsplit(".", 2)[0]] += _parse_lines(path, _parse_window)
            for path in sorted(directory.rglob("*.claims")):
                self.claims[path.name.rsplit(".", 2)[0]] += _parse_lines(path, _parse_claim)
        self.events.sort(key=lambda event: int(event["time_ns"]))
        self._subject_events: dict[str, list[Event]] = defaultdict(list)
        for event in self.events:
            self._subject_events[event["subject"]].append(event)

    def find_events(self, *kinds: str, subject: str | None = None) -> list[Event]:
        """Returns the matching events in time order."""
        events = self.events if subject is None else self._subject_events[subject]
        return [event for event in events if event["kind"] in kinds]

    def get_hosts(self) -> dict[str, Event]:
        return {event["subject"]: event for event in self.find_events("host")}

    def has_role(self, role: str) -> bool:
        return any(event["role"] == role for event in self.find_events("role_start"))

    def get_answers(self, host: str) -> list[Answer]:
        return sort_answers(self.windows[host])

    def find_windows_in_fault_model(self, host: str) -> list[Window]:
        """Omits the windows that overlap a period with a deliberately false configuration."""
        is_in_model = self._make_fault_model_test(host)
        return [
            window
            for window in self.windows[host]
            if all(is_in_model(answer.before_ns) for answer in window.extremes)
        ]

    def find_claims_in_fault_model(self, host: str) -> list[tuple[int, Claim]]:
        """Returns each claim with the number of claims that it stands for."""
        is_in_model = self._make_fault_model_test(host)
        return [
            (count, claim)
            for count, claim in self.claims[host]
            if is_in_model(claim.before_ns) and is_in_model(claim.after_ns)
        ]

    def _make_fault_model_test(self, host: str) -> Callable[[int], bool]:
        events = self.find_events("fault_model", subject=host)
        times_ns = [event["time_ns"] for event in events]
        is_met: list[bool] = [True, *(event["is_met"] for event in events)]
        return lambda time_ns: is_met[bisect.bisect(times_ns, time_ns)]


def sort_answers(windows: list[Window]) -> list[Answer]:
    """Returns the recorded answers in the order in which their reads started."""
    return sorted({answer for window in windows for answer in window.extremes})


def _parse_event(value: Any) -> Event:
    if not {"time_ns", "kind", "subject"} <= set(value):
        raise ValueError("an event needs the keys time_ns, kind and subject")
    return dict(value)


def _parse_window(value: Any) -> Window:
    start_ns, end_ns, read_count, answer_count, leaked_count, compensated_count, *extremes = value
    answers = dict.fromkeys(Answer(*row) for row in extremes)  # One can be several extremes.
    return Window(
        start_ns, end_ns, read_count, answer_count, leaked_count, compensated_count, list(answers)
    )


def _parse_claim(value: Any) -> tuple[int, Claim]:
    count, fields = value
    return count, Claim(*fields)


def _parse_lines(path: Path, parse_value: Callable[[Any], Value]) -> Iterator[Value]:
    # A killed writer can leave a partial line after the last newline.
    for line_number, line in enumerate(path.read_bytes().split(b"\n")[:-1], start=1):
        try:
            yield parse_value(json.loads(line))
        except (TypeError, ValueError) as error:
            raise ValueError(f"{path}:{line_number}: {error}") from error
