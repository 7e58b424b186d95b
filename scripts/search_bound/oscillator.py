"""Counters whose rate stays inside the default oscillator envelope."""

from collections.abc import Sequence

import numpy as np
from numpy.random import Generator

from .scenario import Floats, draw_element, draw_log_uniform

OSCILLATORS = ("constant", "thermostat", "load_steps", "max_slew", "rare_max_slew")
# The envelope does not say whether its seconds are true or counted; they differ by up to 0.05%.
ENVELOPE_SHARE = 0.997
MAX_RATE = 500e-6 * ENVELOPE_SHARE
MAX_DEVIATION = 15e-6 * ENVELOPE_SHARE
MAX_SLEW_PER_S = 0.1e-6 * ENVELOPE_SHARE


def draw_fan_deviations(
    random: Generator, second_count: int, load_changes_s: Sequence[int]
) -> Floats:
    """Returns a deviation that oscillates between each pair of `load_changes_s`, and else holds."""
    is_cycling = np.searchsorted(load_changes_s, np.arange(second_count) - 1, side="right") % 2
    radians_per_s = 2 * np.pi / draw_log_uniform(random, 30, 2000)
    amplitude = min(MAX_DEVIATION, MAX_SLEW_PER_S / radians_per_s)
    amplitude *= draw_log_uniform(random, 0.02, 1)
    phases = random.uniform(0, 2 * np.pi) + radians_per_s * np.cumsum(is_cycling)
    return np.asarray(amplitude * np.sin(phases))


def draw_deviations(
    random: Generator, kind: str, second_count: int, load_changes_s: Sequence[int]
) -> Floats:
    """Returns the rate's deviation from its baseline at each whole second."""
    if kind == "fan_control":
        return draw_fan_deviations(random, second_count, load_changes_s)
    # The rate approaches a target with a time constant. Targets change after a mean interval.
    amplitude, time_constant_s, interval_s = {
        "constant": (0.0, 1.0, 1e3),
        "thermostat": (draw_log_uniform(random, 0.05e-6, 1e-6), 200.0, 300.0),
        "load_steps": (draw_log_uniform(random, 0.5e-6, 6e-6), 60.0, 200.0),
        "max_slew": (MAX_DEVIATION, 1.0, draw_log_uniform(random, 10, 400)),
        "rare_max_slew": (MAX_DEVIATION, 1.0, 700.0),
        "host_load": (MAX_DEVIATION, 1.0, np.inf),
    }[kind]
    if kind == "host_load":
        amplitude *= draw_log_uniform(random, 0.03, 1)
        time_constant_s = draw_log_uniform(random, 1, 200)
    target = deviation = amplitude * draw_element(random, (-1, 1))
    deviations = []
    has_new_targets = random.random(second_count) < 1 / interval_s
    if kind == "host_load":
        has_new_targets = np.isin(np.arange(second_count), load_changes_s)
    for has_new_target in has_new_targets.tolist():
        target = -target if has_new_target else target
        slew = (target - deviation) / time_constant_s
        deviation += max(-MAX_SLEW_PER_S, min(MAX_SLEW_PER_S, slew))
        deviations.append(deviation)
    return np.array(deviations)


class Oscillator:
    """A rate that is linear within each second, and its exact integral. Positive is fast."""

    def __init__(
        self, random: Generator, kind: str, duration_s: float, load_changes_s: Sequence[int] = ()
    ) -> None:
        baseline_share = draw_element(random, (-1, 1, *random.uniform(-0.2, 0.2, 6)))
        baseline = baseline_share * (MAX_RATE - MAX_DEVIATION)
        self.rates = baseline + draw_deviations(random, kind, int(duration_s) + 2, load_changes_s)
        self.offsets_s = np.cumsum(np.append(0, (self.rates[:-1] + self.rates[1:]) / 2))

    def compute_rates(self, times_s: Floats) -> Floats:
        return np.interp(times_s, np.arange(len(self.rates)), self.rates)

    def compute_offsets(self, times_s: Floats) -> Floats:
        """Returns the seconds that the counter has gained at each of `times_s`."""
        seconds = np.minimum(times_s.astype(np.int64), len(self.rates) - 1)
        mean_rates = (self.rates[seconds] + self.compute_rates(times_s)) / 2
        return np.asarray(self.offsets_s[seconds] + mean_rates * (times_s - seconds))
