"""Faults of the `fabric` family: multipath routes, an adaptive client, and coupled causes."""

from collections.abc import Callable

import numpy as np
from numpy.random import Generator

from .scenario import (
    FORWARD,
    REVERSE,
    Exchanges,
    Fault,
    Server,
    compute_trapezoid,
    draw_element,
    draw_log_uniform,
    draw_period_indexes,
)

# The client's behaviour in docs/reference/polling.md.
PORT_COUNT = 7
POLLS_PER_NEW_PORT = 32
POLLS_PER_TRIAL = 4


def apply_port_selection(random: Generator, fault: Fault, _: Server, exchanges: Exchanges) -> None:
    """Each direction hashes the source port to one of several links of unequal length and load.

    The client prefers the ports that were fastest before the routers last changed their hash.
    """
    link_count = int(random.integers(2, 17))
    lengths_s = fault.size_s * random.random((2, link_count))
    queues_s = fault.size_s * random.random((2, link_count)) ** draw_element(random, (2, 8, 50))
    rehash_probability = draw_element(random, (0, 0.03, 0.3))
    directions = np.array([[FORWARD], [REVERSE]])
    poll_indexes = np.cumsum(1 / exchanges.poll_stride).astype(np.int64)
    port_links = random.integers(link_count, size=(2, PORT_COUNT))
    selected_links = []
    for _round_index in range(poll_indexes[-1] // POLLS_PER_NEW_PORT + 1):
        costs_s = (lengths_s + queues_s)[directions, port_links]
        ports = np.resize(costs_s.argmin(axis=1), POLLS_PER_NEW_PORT)
        ports[::POLLS_PER_TRIAL] = np.arange(POLLS_PER_NEW_PORT // POLLS_PER_TRIAL) % PORT_COUNT
        port_links[:, costs_s.sum(axis=0).argmax()] = random.integers(link_count, size=2)
        if random.random() < rehash_probability:
            port_links[random.integers(2)] = random.integers(link_count, size=PORT_COUNT)
        selected_links.append(port_links[:, ports])
    links = np.hstack(selected_links)[:, poll_indexes]
    waits = random.exponential(1, links.shape)
    exchanges.excess_s += lengths_s[directions, links] + queues_s[directions, links] * waits


def apply_rain_fade(random: Generator, fault: Fault, _: Server, exchanges: Exchanges) -> None:
    """A radio link steps through slower modulations, loses frames, and falls back to fibre."""
    periods = draw_period_indexes(random, fault, exchanges.send_s, draw_log_uniform(random, 3, 60))
    levels = np.abs((np.cumsum(random.choice((-1, 1), 4096)) + 4) % 8 - 4)[periods % 4096]
    delays = np.array([0, 0.02, 0.05, 0.1, 1])[levels]
    exchanges.excess_s += fault.size_s * np.outer(fault.weights, delays)
    exchanges.is_lost |= random.random(len(levels)) < np.array([0, 0, 0.1, 0.7, 0])[levels]


def apply_paced_sender(random: Generator, fault: Fault, _: Server, exchanges: Exchanges) -> None:
    """A sender that the host's oscillator paces fills a buffer at that oscillator's deviation.

    The queue can thus cancel the drift in one direction's timestamps.
    """
    elapsed_s = exchanges.send_s - exchanges.send_s[0]
    offsets_s = exchanges.counter_offset_s - exchanges.counter_offset_s[0]
    drifts_s = offsets_s - elapsed_s * offsets_s[1] / elapsed_s[1]
    gain = draw_element(random, (-2, -1, -1, -0.5, 0.5, 1, 1, 2))
    queues_s = np.clip(fault.size_s + gain * drifts_s, 0, 4 * fault.size_s)
    exchanges.excess_s += np.outer(fault.weights, queues_s)


def apply_microbursts(random: Generator, fault: Fault, _: Server, exchanges: Exchanges) -> None:
    """A buffer is full or empty. The share of packets that find it full follows the ramps."""
    shares = random.uniform(0.4, 1.05) * compute_trapezoid(fault, exchanges.send_s)
    depths = 1 - draw_log_uniform(random, 0.002, 0.5) * random.random((2, len(shares)))
    is_full = random.random(depths.shape) < shares
    exchanges.excess_s += fault.size_s * np.array(fault.weights)[:, None] * depths * is_full


def apply_server_updates(random: Generator, fault: Fault, _: Server, exchanges: Exchanges) -> None:
    """A server's error and root distance grow between updates from its reference."""
    phases = (exchanges.send_s - fault.start_s) / draw_log_uniform(random, 4, 600)
    exchanges.root_distance_s += fault.size_s * (phases % 1)
    shares = random.choice(draw_element(random, ((-1, 1), (1,), (-1,), (-0.2, 0.2))), 4096)
    exchanges.error_share[:] = shares[phases.astype(np.int64) % 4096]


def apply_demand_polls(_: Generator, fault: Fault, __: Server, exchanges: Exchanges) -> None:
    """Polls at the highest rate after an exchange that queued for over `size_s`."""
    is_queued = exchanges.excess_s.sum(axis=0) > fault.size_s
    exchanges.poll_stride[1:][is_queued[:-1]] = 1


def apply_paired_requests(
    random: Generator, fault: Fault, server: Server, exchanges: Exchanges
) -> None:
    """A second request follows each reply. Only the first pays up to `size_s` for idle cores."""
    stride = draw_element(random, (2, 4, 8))
    firsts = np.arange(0, len(exchanges.send_s) - 1, stride)
    exchanges.is_lost |= np.arange(len(exchanges.send_s)) % stride > 1
    exchanges.poll_stride[:] = 1
    if random.random() < 0.7:
        exchanges.excess_s[:, firsts + 1] = exchanges.excess_s[:, firsts]
    exchanges.excess_s[:, firsts] += fault.size_s * random.uniform(0.5, 1, (2, len(firsts)))
    round_trips_s = sum(server.min_delays_s) + exchanges.excess_s.sum(axis=0) + exchanges.service_s
    reply_times_s = (exchanges.send_s + round_trips_s)[firsts]
    exchanges.send_s[firsts + 1] = np.minimum(exchanges.send_s[firsts + 1], reply_times_s + 10e-6)


FABRIC_FAULTS: dict[str, Callable[[Generator, Fault, Server, Exchanges], None]] = {
    "port_selection": apply_port_selection,
    "rain_fade": apply_rain_fade,
    "paced_sender": apply_paced_sender,
    "microbursts": apply_microbursts,
    "server_updates": apply_server_updates,
    "demand_polls": apply_demand_polls,
    "paired_requests": apply_paired_requests,
}
# The client's reactions to the delays of all other faults.
CLIENT_REACTIONS = ("demand_polls", "paired_requests")


def apply_fabric_fault(
    fault: Fault, server_index: int, server: Server, exchanges: Exchanges
) -> None:
    """With an even seed, the servers of `fault` share its parameters."""
    random = np.random.default_rng([fault.seed, fault.seed % 2 * server_index])
    FABRIC_FAULTS[fault.kind](random, fault, server, exchanges)
