"""True time is the system clock of the servers' machine, which the honest servers serve.

The role `clock-hosts` uses its raw clock instead; see true_time.py.
"""

import bisect
from collections import defaultdict

from check_promises.record import Answer, Claim, Event, Record

# Assumed limit on how far the rate between two machines' clocks strays from its mean in a run.
_MAX_RATE_DEVIATION = 5e-6


class RemoteClock:
    """Limits on the servers' clock minus one machine's clock, from two or more exchanges."""

    def __init__(self, offsets: list[Event]) -> None:
        first, last = offsets[0], offsets[-1]
        span_ns = last["local_ns"] - first["local_ns"]
        self._rates = (
            (last["min_ns"] - first["max_ns"]) / span_ns - _MAX_RATE_DEVIATION,
            (last["max_ns"] - first["min_ns"]) / span_ns + _MAX_RATE_DEVIATION,
        )
        self._times: list[int] = [offset["local_ns"] for offset in offsets]
        self._limits = [(offset["min_ns"], offset["max_ns"]) for offset in offsets]
        # A pass in each direction applies every exchange to every other.
        for index in [*range(len(offsets)), *reversed(range(len(offsets)))]:
            self._limits[index] = self.get_offset_limits(self._times[index])

    def is_consistent(self) -> bool:
        return all(min_ns <= max_ns for min_ns, max_ns in self._limits)

    def get_offset_limits(self, local_ns: int) -> tuple[int, int]:
        position = bisect.bisect_left(self._times, local_ns)
        lower_limits, upper_limits = [], []
        for index in range(max(position - 1, 0), min(position + 2, len(self._times))):
            drifts_ns = [round(rate * (local_ns - self._times[index])) for rate in self._rates]
            lower_limits.append(self._limits[index][0] + min(drifts_ns))
            upper_limits.append(self._limits[index][1] + max(drifts_ns))
        return max(lower_limits), min(upper_limits)


class GroundTruth:
    """`hosts` has the hosts whose true time is known, and `unknown_hosts` names the others."""

    def __init__(self, record: Record) -> None:
        offsets = defaultdict(list)
        for event in record.find_events("clock_offset"):
            offsets[event["subject"]].append(event)
        clocks = {name: RemoteClock(events) for name, events in offsets.items() if len(events) > 1}
        self._clocks = {name: clock for name, clock in clocks.items() if clock.is_consistent()}
        self.hosts = {
            name: host
            for name, host in record.get_hosts().items()
            if not host["is_remote"] or host["machine"] in self._clocks
        }
        self.unknown_hosts = sorted(record.get_hosts().keys() - self.hosts.keys())

    def get_limits(self, host: str, answer: Answer | Claim) -> tuple[int, int]:
        """Returns an interval that holds the true time at which `answer` was read."""
        min_ns = max_ns = 0
        if self.hosts[host]["is_remote"]:
            clock = self._clocks[self.hosts[host]["machine"]]
            min_ns, max_ns = clock.get_offset_limits(answer.before_ns)
        return answer.before_ns + min_ns, answer.after_ns + max_ns

    def get_error_ns(self, host: str, answer: Answer) -> int:
        """Returns the smallest absolute error that `answer` can have."""
        min_ns, max_ns = self.get_limits(host, answer)
        return max(0, min_ns - answer.time_ns, answer.time_ns - max_ns)

    def is_covered(self, host: str, answer: Answer) -> bool:
        min_ns, max_ns = self.get_limits(host, answer)
        return answer.earliest_ns <= max_ns and min_ns <= answer.latest_ns
