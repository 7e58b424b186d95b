"""Delay processes. Each returns a non-negative delay for each time, in units of `size_s`."""

from collections.abc import Callable

import numpy as np
from numpy.random import Generator

from .scenario import (
    Exchanges,
    Fault,
    Floats,
    compute_trapezoid,
    draw_element,
    draw_log_uniform,
    draw_period_indexes,
)


def draw_detour(random: Generator, fault: Fault, times_s: Floats) -> Floats:
    """A longer route, on which each direction's routers may converge a few seconds late."""
    start_lag_s, end_lead_s = random.exponential(2, 2) * (random.random() < 0.3)
    is_active = (times_s >= fault.start_s + start_lag_s) & (times_s < fault.end_s - end_lead_s)
    return np.where(is_active, 1.0, 0.0)


def draw_protection_switching(random: Generator, fault: Fault, times_s: Floats) -> Floats:
    """An optical circuit that alternates between its protection and its working fibre."""
    periods = draw_period_indexes(random, fault, times_s, draw_log_uniform(random, 2, 120))
    return np.where(periods % 2 == 0, 1.0, 0.0)


def draw_rehashing(random: Generator, fault: Fault, times_s: Floats) -> Floats:
    """A flow that moves among up to eight routes, as in LAG rehashing or BGP path exploration."""
    routes = random.uniform(random.random(), 1, random.integers(2, 9))
    periods = draw_period_indexes(random, fault, times_s, draw_log_uniform(random, 2, 120))
    return np.asarray(random.choice(routes, 4096)[periods % 4096])


def draw_ecmp(random: Generator, fault: Fault, times_s: Floats) -> Floats:
    """A route for each packet, with unequal probabilities, so the shortest route can be rare."""
    routes = random.random(random.integers(2, 9))
    routes[0] *= random.integers(2)
    return random.choice(routes, len(times_s), p=random.dirichlet(np.ones(len(routes))))


def draw_poisson_queue(random: Generator, fault: Fault, times_s: Floats) -> Floats:
    """The waiting time of an M/M/1 queue at a utilization from 30% to 99.5%."""
    idle_share = draw_log_uniform(random, 0.005, 0.7)
    return random.exponential(1, len(times_s)) * (random.random(len(times_s)) > idle_share)


def draw_tandem_queues(random: Generator, fault: Fault, times_s: Floats) -> Floats:
    """Several busy hops in series, which almost no packet passes without waiting."""
    hop_count = random.integers(2, 13)
    return random.gamma(hop_count, 1 / hop_count, len(times_s))


def draw_standing_queue(random: Generator, fault: Fault, times_s: Floats) -> Floats:
    """A full tail-drop buffer, whose delay can be as constant as that of a route."""
    return 1 - draw_log_uniform(random, 0.001, 0.5) * random.random(len(times_s))


def draw_overload_bursts(random: Generator, fault: Fault, times_s: Floats) -> Floats:
    """Heavy-tailed on/off traffic that fills a buffer at once."""
    periods = draw_period_indexes(random, fault, times_s, draw_log_uniform(random, 0.05, 20))
    return np.asarray(draw_standing_queue(random, fault, times_s) * (periods % 2 == 0))


def draw_cubic_flow(random: Generator, fault: Fault, times_s: Floats) -> Floats:
    """Bufferbloat under TCP CUBIC: growth with an inflection, then a multiplicative decrease."""
    phase = (times_s / draw_log_uniform(random, 0.3, 90) + random.random()) % 1
    window = 1 + random.uniform(0.3, 1.5) * (1.5 * phase - 1) ** 3
    return np.asarray(np.maximum(window, 0) * random.uniform(0.98, 1, len(times_s)))


def draw_bbr_flow(random: Generator, fault: Fault, times_s: Floats) -> Floats:
    """A standing queue that is empty for 200 ms in every 10 s."""
    is_probing = (times_s + random.uniform(0, 10)) % 10.2 < 0.2
    return draw_standing_queue(random, fault, times_s) * ~is_probing


def draw_brownian_queue(random: Generator, fault: Fault, times_s: Floats) -> Floats:
    """A queue at 100% utilization: a random walk, reflected at an empty and a full buffer."""
    variances = np.diff(times_s, prepend=fault.start_s) / draw_log_uniform(random, 3, 3000)
    walk = np.cumsum(random.normal(0, np.sqrt(variances)))
    return np.asarray(np.abs((walk + 1) % 2 - 1))


def draw_interrupt_moderation(random: Generator, fault: Fault, times_s: Floats) -> Floats:
    """A packet waits for a whole timer period, unless an earlier packet has started the timer."""
    running_share = draw_log_uniform(random, 0.01, 1)
    return np.asarray(np.minimum(random.random(len(times_s)) / running_share, 1))


def draw_draining_bursts(random: Generator, fault: Fault, times_s: Floats) -> Floats:
    """A buffer that fills at once, as in a detour, and may drain as slowly as a counter drifts."""
    drain_s = min(fault.size_s / draw_log_uniform(random, 0.3e-6, 300e-6), 2000)
    period_s = drain_s * draw_log_uniform(random, 0.3, 3)
    return np.asarray(np.maximum(1 - (times_s - fault.start_s) % period_s / drain_s, 0))


def draw_time_slot_wait(random: Generator, fault: Fault, times_s: Floats) -> Floats:
    """The wait for a periodic transmit slot, which regular polls alias to a slow sawtooth."""
    period_s = draw_log_uniform(random, 5, 600) * draw_element(random, (-1, 1))
    return np.asarray((times_s / period_s + random.random()) % 1)


def draw_window_limited_flows(random: Generator, fault: Fault, times_s: Floats) -> Floats:
    """Flows that start and end one at a time. Each keeps the same number of bytes in the queue."""
    max_flow_count = int(draw_log_uniform(random, 2, 40))
    periods = draw_period_indexes(random, fault, times_s, draw_log_uniform(random, 1, 60))
    changes = np.where(random.random(4096) < draw_element(random, (0.5, 0.9)), 1, -1)
    walk = random.integers(2) + np.cumsum(changes)[periods % 4096] / max_flow_count
    return np.asarray(np.abs((walk + 1) % 2 - 1))


def draw_pause_frames(random: Generator, fault: Fault, times_s: Floats) -> Floats:
    """Flow control that holds some packets for a heavy-tailed time, so replies can be reordered."""
    is_paused = random.random(len(times_s)) < draw_log_uniform(random, 0.02, 1)
    return np.asarray(np.minimum(random.pareto(0.7, len(times_s)), 3 / fault.size_s) * is_paused)


DELAY_PROCESSES: dict[str, Callable[[Generator, Fault, Floats], Floats]] = {
    "detour": draw_detour,
    "protection_switching": draw_protection_switching,
    "rehashing": draw_rehashing,
    "ecmp": draw_ecmp,
    "poisson_queue": draw_poisson_queue,
    "tandem_queues": draw_tandem_queues,
    "standing_queue": draw_standing_queue,
    "overload_bursts": draw_overload_bursts,
    "cubic_flow": draw_cubic_flow,
    "bbr_flow": draw_bbr_flow,
    "brownian_queue": draw_brownian_queue,
    "interrupt_moderation": draw_interrupt_moderation,
    "draining_bursts": draw_draining_bursts,
    "time_slot_wait": draw_time_slot_wait,
    "window_limited_flows": draw_window_limited_flows,
    "pause_frames": draw_pause_frames,
}
# The processes that gain or lose delay gradually at any time, and not only in the fault's ramps.
WANDERING_KINDS = ("brownian_queue", "time_slot_wait", "window_limited_flows", "paced_sender")
RISING_KINDS = (*WANDERING_KINDS, "cubic_flow")
FALLING_KINDS = (*WANDERING_KINDS, "draining_bursts")


def apply_delay(fault: Fault, server_index: int, exchanges: Exchanges) -> None:
    """Adds the delay of `fault`. With an even seed, its servers share the process's parameters."""
    for direction, weight in enumerate(fault.weights):
        if weight > 0:
            random = np.random.default_rng([fault.seed, direction, fault.seed % 2 * server_index])
            delays = DELAY_PROCESSES[fault.kind](random, fault, exchanges.send_s)
            trapezoid = compute_trapezoid(fault, exchanges.send_s)
            exchanges.excess_s[direction] += weight * fault.size_s * trapezoid * delays


def has_opposite_ramps(rising: Fault, falling: Fault) -> bool:
    """Returns whether `rising` can fill one direction of a path while `falling` drains the other.

    This is a superset of the case that the path assumption excludes: it ignores the amounts.
    """
    if not set(rising.servers) & set(falling.servers):
        return False
    if not any(rising.weights[index] and falling.weights[1 - index] for index in (0, 1)):
        return False
    always_rises = rising.kind in RISING_KINDS
    always_falls = falling.kind in FALLING_KINDS
    rise_end_s = rising.end_s if always_rises else rising.start_s + rising.rise_s
    fall_start_s = falling.start_s if always_falls else falling.end_s - falling.fall_s
    return max(rising.start_s, fall_start_s) < min(rise_end_s, falling.end_s)
