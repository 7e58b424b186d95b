"""Draws the `metro` family: a host in one of three data centres, through ordinary operations.

Every scenario is inside the fault model of docs/guarantees.md. It keeps the path assumption because
its time is divided into epochs with one gradual change each: either of the oscillator's rate, or of
one queue, which moves both directions the same way. All other delays are steps or stationary noise.
"""

from collections.abc import Iterator
from dataclasses import replace
from itertools import pairwise

import numpy as np
from numpy.random import Generator

from .generator import (
    RECOVERY_S,
    draw_affected_servers,
    draw_lies,
    draw_restarts,
    draw_seed,
    draw_servers,
    draw_weights,
)
from .scenario import Exchanges, Fault, Floats, Scenario, draw_element, draw_log_uniform

GRADUAL_QUEUES = ("diurnal_load", "market_open", "token_bucket", "managed_queue", "elastic_buffer")
STATIONARY_QUEUES = ("incast", "lognormal_queue", "shaped_backlog")
METRO_FAULTS = (*GRADUAL_QUEUES, *STATIONARY_QUEUES, "gps_loss", "server_warmup")


def draw_queue_depths(random: Generator, kind: str, second_count: int) -> Floats:
    """Returns the depth of a gradual queue in each second, in units of the fault's `size_s`."""
    seconds = np.arange(second_count)
    progress = seconds / (second_count * draw_log_uniform(random, 0.05, 2))
    if kind == "diurnal_load":
        return np.asarray(np.sin(progress + random.uniform(0, np.pi)) ** 2)
    if kind == "market_open":
        # Each announcement adds a backlog that decays by a power law.
        ages = progress - np.append(0, random.uniform(0, progress[-1], random.poisson(2)))[:, None]
        return np.asarray(((ages >= 0) * (1 + 5 * np.abs(ages)) ** -random.uniform(0.5, 2)).sum(0))
    if kind == "elastic_buffer":
        # A plesiochronous circuit fills or drains at a constant rate, and recentres at either end.
        return np.asarray(0.5 + draw_element(random, (-1, 1)) * (progress % 0.5))
    depths = [random.random()]
    time_constant_s = draw_log_uniform(random, 3, 300)
    if kind == "managed_queue":
        # Active queue management holds the delay near its target.
        for noise in random.normal(0, draw_log_uniform(random, 0.02, 0.5), second_count - 1):
            change = (1 - depths[-1]) / time_constant_s + noise / time_constant_s**0.5
            depths.append(max(0, depths[-1] + change))
        return np.array(depths)
    # A shaper queues only after its tokens, which are the negative depths, have been used.
    for load in random.normal(0, 1, second_count)[(10 * progress[1:]).astype(int) % second_count]:
        depths.append(min(1, max(-0.3, depths[-1] + load / time_constant_s)))
    return np.maximum(depths, 0)


def draw_delays(random: Generator, noise: Generator, fault: Fault, times_s: Floats) -> Floats:
    """Returns both directions' delays in units of `size_s`. `noise` differs for each server."""
    shape = (2, len(times_s))
    if fault.kind == "incast":
        sender_count, burst_share = random.integers(2, 64), random.uniform(0.1, 1)
        positions = noise.binomial(sender_count, random.uniform(0.2, 0.9), shape) / sender_count
        return np.asarray(positions * (noise.random(shape) < burst_share))
    if fault.kind == "lognormal_queue":
        return noise.lognormal(-1, random.uniform(0.1, 1.5), shape)
    if fault.kind == "shaped_backlog":
        return np.clip(noise.normal(1, draw_log_uniform(random, 0.002, 0.2), shape), 0, 2)
    # The depth is constant for the fault's first `rise_s` and last `fall_s`.
    second_count = round(fault.end_s - fault.fall_s - fault.start_s - fault.rise_s)
    depths = draw_queue_depths(random, fault.kind, second_count)
    depths = np.interp(times_s - fault.start_s - fault.rise_s, np.arange(second_count), depths)
    random_share = draw_element(random, (0, 0.01, 0.1, 0.5, 1))
    return np.asarray(depths * (1 - random_share + random_share * noise.exponential(1, shape)))


def apply_metro_fault(fault: Fault, server_index: int, exchanges: Exchanges) -> None:
    """The servers of `fault` share its parameters."""
    random = np.random.default_rng(fault.seed)
    noise = np.random.default_rng([fault.seed, 1, server_index])
    progress = (exchanges.send_s - fault.start_s) / (fault.end_s - fault.start_s)
    if fault.kind == "gps_loss":
        # The error grows in holdover, and is slewed out after reacquisition.
        peak = random.uniform(0.5, 1)
        growth = np.interp(progress, (0, peak, 1), (0, 1, 0)) ** random.integers(1, 3)
        exchanges.root_distance_s += fault.size_s * growth
        exchanges.error_share[:] = draw_element(random, (random, noise)).uniform(-1, 1)
    elif fault.kind == "server_warmup":
        # A restarted server's control loop converges with overshoot.
        exchanges.root_distance_s += fault.size_s * np.exp(-6 * progress)
        exchanges.error_share[:] = np.cos(noise.uniform(0, 20) * progress + noise.uniform(0, 7))
    else:
        delays = draw_delays(random, noise, fault, exchanges.send_s)
        exchanges.excess_s += fault.size_s * np.array(fault.weights)[:, None] * delays


def draw_fault(
    random: Generator, kind: str, servers: list[int], start_s: float, end_s: float, max_s: float
) -> Fault:
    """Returns a fault whose size is from 1% to 100% of `max_s`."""
    size_s, weights = draw_log_uniform(random, max_s / 100, max_s), draw_weights(random)
    return Fault(kind, servers, round(start_s), round(end_s), draw_seed(random), size_s, weights)


def draw_operation(random: Generator, sites: list[int], start_s: float) -> Iterator[Fault]:
    """Yields the steps, outages and stationary queues of one operation, or its servers' faults."""
    servers = draw_affected_servers(random, sites)
    duration_s, interval_s = draw_log_uniform(random, 30, 2000), draw_log_uniform(random, 3, 120)
    detour = draw_fault(random, "detour", servers, start_s, start_s + duration_s, 5e-3)
    match draw_element(random, ("maintenance", "flaps", "upgrade", "jamming", "load", "load")):
        case "maintenance":
            for server in random.permutation(servers).tolist():
                start_s = round(start_s + interval_s)
                yield replace(detour, servers=[server], start_s=start_s, end_s=start_s + duration_s)
                yield Fault("outage", [server], start_s, start_s + int(random.integers(1, 9)), 0)
        case "flaps":
            # Flap damping doubles the time for which the short route is suppressed.
            for flap_index in range(random.integers(2, 8)):
                end_s = round(start_s + interval_s * 2**flap_index)
                yield replace(detour, start_s=start_s, end_s=end_s)
                start_s = round(end_s + draw_log_uniform(random, 1, 30))
        case "upgrade":
            for server in random.permutation(servers).tolist():
                end_s = start_s + round(draw_log_uniform(random, 3, 90))
                yield Fault("outage", [server], start_s, end_s, 0)
                yield draw_fault(random, "server_warmup", [server], end_s, end_s + 200, 1e-3)
                start_s += round(interval_s)
        case "jamming":
            yield draw_fault(random, "gps_loss", servers, start_s, detour.end_s, 500e-6)
        case "load":
            kind = draw_element(random, STATIONARY_QUEUES)
            yield draw_fault(random, kind, servers, start_s, detour.end_s, 2e-3)


def draw_gradual_queue(
    random: Generator, sites: list[int], start_s: int, end_s: int, last_s: int
) -> Fault:
    """Returns a queue that changes from `start_s` to `end_s`, and may stand before and after."""
    rise_s = draw_element(random, (0, int(random.uniform(0, start_s))))
    fall_s = draw_element(random, (0, int(random.uniform(0, last_s - end_s)), last_s - end_s))
    kind, servers = draw_element(random, GRADUAL_QUEUES), draw_affected_servers(random, sites)
    fault = draw_fault(random, kind, servers, start_s - rise_s, end_s + fall_s, 3e-3)
    return replace(fault, rise_s=rise_s, fall_s=fall_s)


def draw_metro_scenario(seed: int, has_declarations: bool) -> Scenario:
    """Returns the scenario of `seed`. `has_declarations` changes none of its other fields."""
    random = np.random.default_rng([seed, 4])
    sites = draw_element(random, ([0, 0, 1, 1, 2, 2],) * 3 + ([0, 0, 0, 0, 1, 2], [0, 1, 1, 2, 2]))
    servers, indexes = list(draw_servers(random, sites)), list(range(len(sites)))
    last_s = draw_element(random, (600, 1200, 2400))
    faults: list[Fault] = []
    if random.random() < 0.85:
        kind = draw_element(random, ("detour", "detour", "shaped_backlog"))
        scope = draw_element(random, (indexes, indexes, indexes[2:]))
        fault = draw_fault(random, kind, scope, draw_log_uniform(random, 15, 500), last_s, 0.01)
        faults.append(replace(fault, size_s=draw_log_uniform(random, 200e-6, 5e-3)))
    for start_s in random.integers(last_s, size=random.integers(1, 7)).tolist():
        operation = draw_operation(random, sites, start_s)
        faults += [replace(fault, end_s=min(fault.end_s, last_s)) for fault in operation]
    faults = [fault for fault in faults if fault.start_s < fault.end_s]

    fan_changes_s = []
    boundaries_s = 20 * random.integers(last_s // 20, size=random.integers(1, 10))
    for start_s, end_s in pairwise(sorted({0, *boundaries_s.tolist(), last_s})):
        if random.random() < 0.4:
            fan_changes_s += [start_s, end_s]
        elif random.random() < 0.8:
            faults.append(draw_gradual_queue(random, sites, start_s, end_s, last_s))
    if random.random() < 0.4:
        faults.append(draw_fault(random, "demand_polls", indexes, 0, last_s, 1e-3))
    if random.random() < 0.4:
        faults += draw_lies(random, indexes, 2, last_s)
    if random.random() < 0.3:
        faults += list(draw_restarts(random, indexes, faults, last_s))
    return Scenario(
        seed=seed,
        duration_s=last_s + RECOVERY_S,
        tolerated_liars=2,
        has_declarations=has_declarations,
        poll_interval_s=draw_element(random, (0.5, 1, 1, 1, 2, 4)),
        oscillator="fan_control",
        servers=servers,
        faults=sorted(faults, key=lambda fault: fault.start_s),
        load_changes_s=fan_changes_s,
    )
