"""Byzantine servers, which know the true delays and the host's oscillator."""

import numpy as np
from numpy.random import Generator

from .scenario import (
    FORWARD,
    REVERSE,
    Exchanges,
    Fault,
    Floats,
    Server,
    compute_trapezoid,
    draw_element,
    draw_log_uniform,
    draw_period_indexes,
)

LIES = (
    *("lie_offset", "lie_sine", "lie_steps", "lie_noise", "lie_follow_counter"),
    *("lie_short_path", "lie_fake_detour", "lie_hide_delay", "lie_swap_directions"),
    *("lie_spikes", "lie_residence", "lie_root_distance", "lie_sawtooth", "lie_fake_drain"),
)
# Converts an apparent delay of each direction to the error of its server timestamp.
DELAY_SIGNS = np.array([[1.0], [-1.0]])


def compute_lie(random: Generator, fault: Fault, slack_s: Floats, exchanges: Exchanges) -> Floats:
    """Returns the errors of the two timestamps, in a shape that broadcasts to `lie_s`.

    `slack_s` is the undeclared part of each direction's minimum delay.
    """
    times_s = exchanges.send_s
    match fault.kind:
        case "lie_offset":
            return np.array(fault.size_s)
        case "lie_sine":
            return np.asarray(fault.size_s * np.sin(times_s / draw_log_uniform(random, 1, 100)))
        case "lie_steps":
            periods = draw_period_indexes(random, fault, times_s, draw_log_uniform(random, 2, 60))
            return np.asarray(fault.size_s * random.uniform(-1, 1, 4096)[periods % 4096])
        case "lie_noise":
            return fault.size_s * random.standard_normal((2, len(times_s)))
        case "lie_follow_counter":
            # Confirms the rate that the counter had at the start, whatever the oscillator does.
            offsets_s = exchanges.counter_offset_s - exchanges.counter_offset_s[0]
            elapsed_s = times_s - times_s[0]
            return np.asarray(offsets_s - elapsed_s * offsets_s[1] / elapsed_s[1])
        case "lie_short_path":
            # Reports the round trip as service time, so a narrow interval surrounds the lie.
            hidden_s = draw_element(random, (0.8, 0.99)) * (slack_s + exchanges.excess_s)
            return np.asarray(fault.size_s - DELAY_SIGNS * hidden_s)
        case "lie_fake_detour":
            # Holds each reply, and gradually attributes that time to the other direction.
            exchanges.excess_s[REVERSE] += abs(fault.size_s)
            progress = (times_s - fault.start_s) / (fault.end_s - fault.start_s)
            return abs(fault.size_s) * (progress if fault.size_s > 0 else 1 - progress)
        case "lie_hide_delay":
            return np.asarray(-DELAY_SIGNS * exchanges.excess_s)
        case "lie_swap_directions":
            return np.asarray(exchanges.excess_s[REVERSE] - exchanges.excess_s[FORWARD])
        case "lie_spikes":
            is_spike = random.random(len(times_s)) < draw_log_uniform(random, 0.005, 0.3)
            return np.asarray(fault.size_s * is_spike)
        case "lie_residence":
            # Only one timestamp is wrong, so the residence time can be negative or impossibly long.
            return np.asarray(fault.size_s * random.permutation([[0], [1]]))
        case "lie_root_distance":
            # Admits the error in every second period, and claims to be exact in the others.
            periods = draw_period_indexes(random, fault, times_s, draw_log_uniform(random, 2, 60))
            exchanges.root_distance_s[:] = abs(fault.size_s) * (periods % 2)
            return np.array(fault.size_s)
        case "lie_sawtooth":
            # A wrong rate, with steps that keep the offset small.
            period_s = draw_log_uniform(random, 5, 300)
            return np.asarray(fault.size_s * (times_s / period_s % 1 - random.random()))
        case "lie_fake_drain":
            # Reports a queue that does not exist, by understating the residence time.
            queue_s = abs(fault.size_s) * (fault.end_s - times_s) / (fault.end_s - fault.start_s)
            weights = draw_element(random, ([[1], [0]], [[0], [1]], [[1], [1]]))
            return np.asarray(DELAY_SIGNS * weights * queue_s)
    raise ValueError(f"unknown lie kind {fault.kind!r}")


def apply_lie(fault: Fault, server: Server, has_declarations: bool, exchanges: Exchanges) -> None:
    declared_delays_s = server.declared_delays_s if has_declarations else (0, 0)
    slack_s = np.subtract(server.min_delays_s, declared_delays_s)
    lie_s = compute_lie(np.random.default_rng(fault.seed), fault, slack_s[:, None], exchanges)
    exchanges.lie_s += lie_s * compute_trapezoid(fault, exchanges.send_s)
