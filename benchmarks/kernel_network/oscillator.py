"""Emulated clocks for unmodified programs, and their ground truth."""

import bisect
import math
import random
import time
from collections.abc import Sequence
from pathlib import Path

from check_promises.workload.runtime_files import write_knots
from programs import BUILD_DIRECTORY

_PRELOAD_LIBRARY = BUILD_DIRECTORY.resolve() / "lib/libcurlew_clock_preload.so"


def read_raw_ns() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


# True time is CLOCK_MONOTONIC_RAW plus this value, whatever adjusts the system clock.
TRUE_OFFSET_NS = time.time_ns() - read_raw_ns()


def draw_rates_ppb(generator: random.Random, second_count: int) -> list[float]:
    """Returns each second's frequency error: an offset, a random walk and a thermal cycle."""
    rate_ppb = generator.uniform(-50_000, 50_000)
    cycle_ppb = generator.uniform(-150, 150)
    cycle_phase = generator.uniform(0, math.tau)
    rates_ppb = []
    for second in range(second_count):
        rate_ppb += generator.gauss(0, 0.5)
        rates_ppb.append(rate_ppb + cycle_ppb * math.sin(cycle_phase + math.tau * second / 1200))
    return rates_ppb


def _interpolate_value(value: int, inputs: list[int], outputs: list[int]) -> int:
    right = bisect.bisect(inputs, value, 1, len(inputs) - 1)
    left = right - 1
    rise, run = outputs[right] - outputs[left], inputs[right] - inputs[left]
    return outputs[left] + (value - inputs[left]) * rise // run


class Oscillator:
    """Starts at true time. A program that runs under `command_prefix` has it as its clocks."""

    def __init__(self, directory: Path, rates_ppb: Sequence[float]) -> None:
        start_ns = read_raw_ns()
        self._raw_times_ns = [start_ns + second * 10**9 for second in range(len(rates_ppb) + 1)]
        self._counters = [start_ns + TRUE_OFFSET_NS]
        for rate_ppb in rates_ppb:
            self._counters.append(self._counters[-1] + 10**9 + round(rate_ppb))
        directory.mkdir()
        write_knots(directory, list(zip(self._raw_times_ns, self._counters, strict=True)))
        self.command_prefix = [
            "env",
            f"LD_PRELOAD={_PRELOAD_LIBRARY}",
            f"CURLEW_COUNTER_TABLE_DIR={directory}",
            "CURLEW_EMULATE_SYSTEM_CLOCK=1",
        ]

    def get_true_time_ns(self, counter: int) -> int:
        return _interpolate_value(counter, self._counters, self._raw_times_ns) + TRUE_OFFSET_NS

    def get_error_ns(self, raw_ns: int) -> int:
        """Returns the counter minus true time."""
        counter = _interpolate_value(raw_ns, self._raw_times_ns, self._counters)
        return counter - raw_ns - TRUE_OFFSET_NS
