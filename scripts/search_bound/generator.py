"""Draws scenarios that are inside the fault model of docs/guarantees.md."""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np
from numpy.random import Generator

from .availability import AVAILABILITY_FAULTS
from .delays import DELAY_PROCESSES, has_opposite_ramps
from .lies import LIES
from .oscillator import OSCILLATORS
from .scenario import Fault, Scenario, Server, draw_element, draw_log_uniform

# The liar window of 3 minutes, plus a margin for replies in flight and for the counter's rate.
LIAR_SEPARATION_S = 182
# Each trace ends with this much time without faults.
RECOVERY_S = 360


def draw_seed(random: Generator) -> int:
    return int(random.integers(1 << 31))


def draw_subset(random: Generator, values: list[int], count: int) -> list[int]:
    return sorted(random.permutation(values)[:count].tolist())


def draw_servers(random: Generator, sites: list[int]) -> Iterator[Server]:
    site_delays_s = [draw_log_uniform(random, 3e-6, 60e-6)]
    site_delays_s += [draw_log_uniform(random, 30e-6, 700e-6) for _ in range(max(sites))]
    declared_share = draw_element(random, (0.5, 0.9, 0.94, 0.94, 0.99, 1))
    max_asymmetry = draw_element(random, (0, 0.01, 0.03, 0.03, 0.5))
    max_error_share = draw_element(random, (0.1, 0.3, 10))
    root_distance_s = draw_element(random, (0.2e-6, 1e-6, 1e-6, 5e-6, 15.259e-6, 30.518e-6))
    jitter_s = draw_log_uniform(random, 0.1e-6, 15e-6)
    for site in sites:
        delay_s = site_delays_s[site] * random.uniform(1, 1.1)
        asymmetry = max_asymmetry * random.uniform(-1, 1)
        delays_s = [round(delay_s * (1 + sign * asymmetry), 7) for sign in (1, -1)]
        yield Server(
            min_delays_s=delays_s,
            declared_delays_s=[round(declared_share * value, 9) for value in delays_s],
            jitter_s=round(jitter_s * random.uniform(0.5, 1.5), 9),
            root_distance_s=root_distance_s,
            error_share=round(max(-1, min(1, max_error_share * random.uniform(-1, 1))), 2),
            error_period_s=draw_log_uniform(random, 30, 1e5),
        )


def draw_ramps(random: Generator, fault: Fault) -> Fault:
    """Returns `fault` with a step or a ramp at each end."""
    rise_share, fall_share, _ = random.dirichlet((1, 1, 1)) * random.integers(2, size=3)
    duration_s = fault.end_s - fault.start_s
    return replace(fault, rise_s=int(rise_share * duration_s), fall_s=int(fall_share * duration_s))


def draw_affected_servers(random: Generator, sites: list[int]) -> list[int]:
    """Returns the servers behind the host's uplink, the WAN, one site's circuit, or any subset."""
    indexes = list(range(len(sites)))
    site = draw_element(random, sites)
    remote_servers = [index for index in indexes if sites[index] != 0]
    site_servers = [index for index in indexes if sites[index] == site]
    subset = draw_subset(random, indexes, int(random.integers(1, len(sites) + 1)))
    return draw_element(random, (indexes, indexes, remote_servers or indexes, site_servers, subset))


def keeps_path_assumption(fault: Fault, other_faults: list[Fault]) -> bool:
    return not any(
        has_opposite_ramps(fault, other) or has_opposite_ramps(other, fault)
        for other in (*other_faults, fault)
    )


def draw_weights(random: Generator) -> tuple[float, float]:
    weight = draw_element(random, (0, 0, 1, round(random.random(), 2)))
    return draw_element(random, ((1, weight), (weight, 1)))


def draw_overlapping_faults(random: Generator, sites: list[int], last_s: float) -> list[Fault]:
    """Draws from a few kinds for each scenario, so that those kinds repeat and interact."""
    all_kinds = (*DELAY_PROCESSES, *AVAILABILITY_FAULTS, "standing_queue", "standing_queue")
    kinds = ["detour", *(draw_element(random, all_kinds) for _ in range(random.integers(1, 6)))]
    size_range_s = draw_element(random, ((10e-6, 400e-6), (400e-6, 6e-3), (20e-6, 30e-3)))
    has_fast_polls = random.random() < 0.4
    faults: list[Fault] = []
    for _ in range(int(draw_log_uniform(random, 1, 20))):
        start_s = max(0, random.uniform(-0.03, 0.9) * last_s)
        if faults and random.random() < 0.4:
            cause = draw_element(random, faults)
            start_s = draw_element(random, (cause.start_s, cause.end_s))
            start_s += draw_element(random, (0, draw_log_uniform(random, 0.5, 60)))
        kind = draw_element(random, kinds)
        duration_range_s = {"outage": (2, 250), "detour": (30, 2 * last_s)}.get(kind, (10, last_s))
        end_s = min(last_s, start_s + draw_log_uniform(random, *duration_range_s))
        if end_s < start_s + 1:
            continue
        servers = draw_affected_servers(random, sites)
        size_s = draw_log_uniform(random, *size_range_s)
        fault = Fault(kind, servers, round(start_s, 1), round(end_s, 1), draw_seed(random), size_s)
        side_effects = []
        if kind in DELAY_PROCESSES:
            if has_fast_polls:
                fast_end_s = min(fault.end_s, fault.start_s + (8 if kind == "detour" else 300))
                side_effects.append(
                    Fault("fast_polls", servers, fault.start_s + 2, fast_end_s + 2, fault.seed)
                )
            if kind == "detour" and random.random() < 0.3:
                gap_end_s = min(last_s, fault.start_s + draw_log_uniform(random, 0.05, 60))
                side_effects.append(Fault("outage", servers, fault.start_s, gap_end_s, fault.seed))
            fault = replace(fault, weights=draw_weights(random))
            if "queue" in kind:
                fault = draw_ramps(random, fault)
        if keeps_path_assumption(fault, faults):
            faults += [fault, *side_effects]
    return faults


def draw_fault_cycle(random: Generator, sites: list[int], last_s: float) -> list[Fault]:
    """Repeats a few consecutive faults during one long detour, so that small errors accumulate."""
    servers = draw_affected_servers(random, sites)
    start_s = float(random.integers(10, 200))
    detour_s = draw_log_uniform(random, 500e-6, 6e-3)
    weights = draw_weights(random)
    faults = [Fault("detour", servers, start_s, last_s, draw_seed(random), detour_s, weights)]
    size_s = draw_log_uniform(random, 20e-6, 3e-3)
    cycle = []
    for _ in range(random.integers(2, 5)):
        any_kind = draw_element(random, (*DELAY_PROCESSES, *AVAILABILITY_FAULTS))
        kind = draw_element(random, ("detour", "standing_queue", "standing_queue", any_kind))
        start_s += draw_element(random, (0, round(draw_log_uniform(random, 1, 100))))
        end_s = start_s + round(draw_log_uniform(random, 5, 300))
        # Equal sizes move delay between the directions at the same round-trip time.
        factor = draw_element(random, (1, 1, draw_log_uniform(random, 0.2, 5)))
        fault = Fault(kind, servers, start_s, end_s, draw_seed(random), factor * size_s)
        if kind in DELAY_PROCESSES:
            fault = replace(fault, weights=draw_weights(random))
        cycle.append(draw_ramps(random, fault) if "queue" in kind else fault)
        if random.random() < 0.15:
            gap_s = draw_log_uniform(random, 1, 30)
            cycle.append(Fault("outage", servers, end_s - gap_s, end_s + gap_s, fault.seed))
        start_s = end_s
    for shift_s in range(0, int(last_s), int(start_s - cycle[0].start_s)):
        for fault in cycle:
            shifted = replace(fault, start_s=fault.start_s + shift_s, end_s=fault.end_s + shift_s)
            # Consecutive faults do not overlap, so only a fault's own ramps can be opposite.
            if shifted.end_s <= last_s and keeps_path_assumption(shifted, []):
                faults.append(shifted)
    return faults


def draw_faults_during_detour(random: Generator, sites: list[int], last_s: float) -> list[Fault]:
    """Adds one long detour of most paths, so that floors decide the bound during other faults."""
    indexes = list(range(len(sites)))
    servers = draw_subset(random, indexes, max(1, len(sites) - draw_element(random, (0, 0, 1, 2))))
    start_s = float(round(random.uniform(0.05, 0.5) * last_s))
    size_s, weights = draw_log_uniform(random, 500e-6, 6e-3), draw_weights(random)
    detour = Fault("detour", servers, start_s, last_s, draw_seed(random), size_s, weights)
    polls = [Fault("detour_polls", servers, start_s + 2, last_s, detour.seed)]
    return [detour, *polls[: random.integers(2)], *draw_overlapping_faults(random, sites, last_s)]


def draw_lies(
    random: Generator, candidates: list[int], liar_count: int, last_s: float
) -> Iterator[Fault]:
    """Yields lies of at most `liar_count` of `candidates` in any liar window, and their detours."""
    while liar_count > 0:
        group_size = draw_element(random, (liar_count, 1))
        liar_count -= group_size
        kinds = [draw_element(random, LIES) for _ in range(random.integers(1, 3))]
        max_size_s = draw_element(random, (300e-6, 300e-6, 5e-3, 5e-3, 1e4))
        size_s = draw_log_uniform(random, 10e-6, max_size_s) * draw_element(random, (-1, 1))
        start_s = float(max(0, round(random.uniform(-0.1, 0.4) * last_s)))
        while start_s < last_s - 10:
            end_s = min(last_s, start_s + draw_log_uniform(random, 10, last_s))
            kind, servers = draw_element(random, kinds), draw_subset(random, candidates, group_size)
            if kind == "lie_fake_detour":
                size_s = max(-30e-3, min(30e-3, size_s))
            lie = Fault(kind, servers, start_s, end_s, draw_seed(random), size_s)
            yield draw_ramps(random, lie)
            if random.random() < (
                0.8 if kind in ("lie_hide_delay", "lie_swap_directions") else 0.1
            ):
                # A real route change that the liar misreports, and that outlasts the lie.
                weights = (1, 0) if size_s > 0 else (0, 1)
                detour_s = min(abs(size_s), 5e-3)
                yield Fault("detour", servers, start_s, last_s, lie.seed, detour_s, weights)
            start_s = end_s + LIAR_SEPARATION_S


def draw_excess_lie(random: Generator, servers: list[int], last_s: float) -> Fault:
    """Returns an early lie of any number of servers, which must have no lasting effect."""
    liars = draw_subset(random, servers, int(random.integers(1, len(servers) + 1)))
    start_s, end_s = np.sort(random.choice(int(last_s / 2), 2, replace=False)).tolist()
    size_s = draw_log_uniform(random, 30e-6, 3e-3) * draw_element(random, (-1, 1))
    kind = draw_element(random, ("lie_offset", draw_element(random, LIES)))
    return draw_ramps(random, Fault(kind, liars, start_s, end_s, draw_seed(random), size_s))


def draw_restarts(
    random: Generator, servers: list[int], faults: list[Fault], last_s: float
) -> Iterator[Fault]:
    """Yields restarts, mostly near a change. One without downtime or a stale save is a reload."""
    changes_s = [0, *(time_s for fault in faults for time_s in (fault.start_s, fault.end_s))]
    for _ in range(int(draw_log_uniform(random, 1, 12))):
        near_change_s = draw_element(random, changes_s) + random.uniform(-30, 30)
        start_s = round(near_change_s if random.random() < 0.6 else random.uniform(0, last_s), 1)
        downtime_s = draw_element(random, (0, draw_log_uniform(random, 0.1, 40)))
        age_s = draw_element(random, (0, random.uniform(0, 10), draw_log_uniform(random, 1, 300)))
        if age_s < start_s < last_s - downtime_s:
            yield Fault("restart", servers, start_s, start_s + downtime_s, 0, round(age_s, 1))


def falsify_declaration(random: Generator, server: Server) -> Server:
    """Declares too much in one direction. The sum may remain below the round-trip time."""
    forward_s, reverse_s = server.declared_delays_s
    total_s = (forward_s + reverse_s) * draw_element(random, (1, 1, 1.1, 3))
    share = draw_element(random, (0, 1, random.random()))
    return replace(server, declared_delays_s=(share * total_s, (1 - share) * total_s))


def draw_scenario(seed: int, has_declarations: bool, has_excess_lie: bool = False) -> Scenario:
    """Returns the scenario of `seed`. `has_declarations` changes none of its other fields."""
    random = np.random.default_rng(seed)
    server_count = draw_element(random, (1, 2, 3, 4, 5, 6, 6, 6, 6, 6, 6, 6, 7, 8, 9))
    max_liars = (server_count - 1) // 2
    tolerated_liars = max_liars if random.random() < 0.75 else int(random.random() * max_liars)
    site_count = draw_element(random, (1, 2, 3, 3, 3, server_count))
    sites = [index % site_count for index in range(server_count)]
    servers = list(draw_servers(random, sites))
    poll_interval_s = draw_element(random, (0.25, 1, 1, 1, 1, 1, 1, 2, 4, 16))
    last_s = draw_element(random, (500, 1000, 1000, 2500))
    families = (draw_overlapping_faults, draw_fault_cycle, draw_faults_during_detour)
    faults = draw_element(random, families)(random, sites, last_s)

    # A false declaration counts as a liar for the whole trace.
    indexes = random.permutation(server_count).tolist()
    false_count = int(random.integers(tolerated_liars + 1)) if random.random() < 0.3 else 0
    for index in indexes[:false_count]:
        servers[index] = falsify_declaration(random, servers[index])
    if random.random() < 0.3:
        # While all tolerated liars exclude true time, one honest path's wrong floor decides.
        liars = sorted(indexes[false_count:tolerated_liars])
        size_s = draw_log_uniform(random, 100e-6, 1) * draw_element(random, (-1, 1))
        faults.append(Fault("lie_offset", liars, 0, last_s, 0, size_s))
    elif random.random() < 0.7:
        faults += draw_lies(random, indexes[false_count:], tolerated_liars - false_count, last_s)
    if random.random() < 0.5:
        faults += list(draw_restarts(random, sorted(indexes), faults, last_s))
    fault_model_start_s = 0.0
    if has_excess_lie:
        faults.append(draw_excess_lie(random, indexes, last_s))
        fault_model_start_s = faults[-1].end_s + LIAR_SEPARATION_S
    return Scenario(
        seed=seed,
        duration_s=last_s + RECOVERY_S,
        tolerated_liars=tolerated_liars,
        has_declarations=has_declarations,
        poll_interval_s=poll_interval_s,
        oscillator=draw_element(random, OSCILLATORS),
        servers=servers,
        faults=sorted(faults, key=lambda fault: fault.start_s),
        fault_model_start_s=fault_model_start_s,
    )
