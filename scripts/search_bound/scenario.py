"""The description of one trace, its JSON form, and the arrays that faults modify.

Times and delays are in seconds of true time since the start of the trace.
"""

import dataclasses
import json
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import TypeVar

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]
Mask = NDArray[np.bool_]
Value = TypeVar("Value")

FORWARD, REVERSE = 0, 1


@dataclass(frozen=True)
class Fault:
    """One change to the exchanges with `servers`. `seed` determines its remaining parameters."""

    kind: str
    servers: list[int]
    start_s: float
    end_s: float
    seed: int
    # Signed for a lie, otherwise positive. For a restart, the age of the save at `start_s`.
    size_s: float = 0
    # The factors of a delay in the forward and the reverse direction.
    weights: Sequence[float] = (0, 0)
    # Durations of the ramps after `start_s` and before `end_s`; 0 is a step.
    rise_s: float = 0
    fall_s: float = 0


@dataclass(frozen=True)
class Server:
    """An honest server and its path without faults."""

    min_delays_s: Sequence[float]
    declared_delays_s: Sequence[float]
    jitter_s: float
    root_distance_s: float
    # The error is a cosine whose amplitude is this signed share of the root distance.
    error_share: float
    error_period_s: float
    # Servers of one group share a vote.
    group: str = ""


@dataclass(frozen=True)
class Scenario:
    seed: int
    duration_s: float
    tolerated_liars: int
    has_declarations: bool
    poll_interval_s: float
    oscillator: str
    servers: list[Server]
    faults: list[Fault]
    # Until this time, the liar window may hold too many liars, so answers may be wrong.
    fault_model_start_s: float = 0
    # The seconds at which the oscillator `host_load` reverses its deviation.
    load_changes_s: Sequence[int] = ()


@dataclass
class Exchanges:
    """One server's exchanges at the fastest poll rate. A trace has a subset of them.

    Removing a fault therefore leaves the random values of all other faults unchanged.
    """

    send_s: Floats
    # Delay above the path's minimum, indexed by direction and exchange.
    excess_s: Floats
    # What a liar adds to its receive (FORWARD) and transmit (REVERSE) timestamps.
    lie_s: Floats
    service_s: Floats
    root_distance_s: Floats
    error_share: Floats
    # The offset that the host's counter has accumulated.
    counter_offset_s: Floats
    # An exchange is requested if its index is a multiple of its stride.
    poll_stride: Integers
    is_lost: Mask

    def select_interval(self, start_s: float, end_s: float) -> "Exchanges":
        """Returns a writable view of the exchanges sent from `start_s` until `end_s`."""
        first, last = np.searchsorted(self.send_s, [start_s, end_s])
        return Exchanges(**{name: array[..., first:last] for name, array in vars(self).items()})


def encode_scenario(scenario: Scenario) -> str:
    return json.dumps(dataclasses.asdict(scenario), indent=1) + "\n"


def decode_scenario(content: bytes) -> Scenario:
    fields = json.loads(content)
    fields["servers"] = [Server(**server) for server in fields["servers"]]
    fields["faults"] = [Fault(**fault) for fault in fields["faults"]]
    return Scenario(**fields)


def draw_log_uniform(random: Generator, low: float, high: float) -> float:
    """Returns a value from `low` to `high`, rounded to three significant digits."""
    return float(f"{math.exp(random.uniform(math.log(low), math.log(high))):.3g}")


def draw_element(random: Generator, values: Sequence[Value]) -> Value:
    return values[random.integers(len(values))]


def draw_period_indexes(
    random: Generator, fault: Fault, times_s: Floats, mean_s: float
) -> Integers:
    """Divides `fault` into periods of Pareto lengths, and returns the period of each time."""
    period_count = int(3 * (fault.end_s - fault.start_s) / mean_s) + 4
    lengths_s = mean_s / 3 * (1 + random.pareto(1.5, period_count))
    return np.searchsorted(fault.start_s + np.cumsum(lengths_s), times_s)


def compute_trapezoid(fault: Fault, times_s: Floats) -> Floats:
    """Returns the share of its full size that `fault` has at each of `times_s`."""
    rising = (times_s - fault.start_s) / max(fault.rise_s, 1e-9)
    falling = (fault.end_s - times_s) / max(fault.fall_s, 1e-9)
    return np.asarray(np.clip(np.minimum(rising, falling), 0, 1))
