"""Draws the `fabric` family: a host on one or two networks, through incidents with several effects.

Except for the fault `paced_sender`, every scenario is inside the fault model of docs/guarantees.md.
"""

from dataclasses import replace
from typing import Any

import numpy as np
from numpy.random import Generator

from .generator import (
    RECOVERY_S,
    draw_lies,
    draw_ramps,
    draw_restarts,
    draw_seed,
    draw_servers,
    draw_subset,
    draw_weights,
    keeps_path_assumption,
)
from .scenario import Fault, Scenario, Server, draw_element, draw_log_uniform

INBOUND, OUTBOUND = (0, 1), (1, 0)


class Fabric:
    """Each entry is one path: a vote's server, reached through one network."""

    def __init__(self, random: Generator) -> None:
        self.random = random
        self.last_s = draw_element(random, (400, 800, 1500))
        self.vote_count = draw_element(random, (3, 4, 5, 6, 6, 6, 6, 7))
        dual_share = draw_element(random, (0, 0, 0.5, 1))
        entries = [(vote, 0) for vote in range(self.vote_count)]
        entries += [(vote, 1) for vote in range(self.vote_count) if random.random() < dual_share]
        self.votes, self.networks = np.array(entries).T
        self.sites = self.votes % draw_element(random, (1, 2, 3, 3, 3))
        self.all_entries = list(range(len(entries)))
        self.faults: list[Fault] = []
        self.load_changes_s: list[float] = []

    def draw_servers(self) -> list[Server]:
        """The entries of one vote share a server, and so its error."""
        servers = list(draw_servers(self.random, self.sites.tolist()))
        return [
            replace(
                server,
                group=f"g{vote}",
                error_share=servers[vote].error_share,
                error_period_s=servers[vote].error_period_s,
            )
            for server, vote in zip(servers, self.votes.tolist(), strict=True)
        ]

    def draw_scope(self) -> list[int]:
        """Returns the entries behind the host, one network, the WAN, or one site's circuit."""
        is_remote = self.sites != 0
        masks = [self.networks >= 0] * 3 + [self.networks == 0, is_remote, is_remote]
        masks += [is_remote & (self.networks == 0), self.sites == self.sites.max()]
        return np.flatnonzero(draw_element(self.random, masks)).tolist() or self.all_entries

    def add_fault(
        self, kind: str, scope: list[int], start_s: float, duration_s: float, **fields: Any
    ) -> None:
        """Omits a fault that would break the path assumption."""
        start_s, end_s = round(max(0, start_s), 2), round(min(self.last_s, start_s + duration_s), 2)
        has_ramps = fields.pop("has_ramps", False)
        fault = Fault(kind, scope, start_s, end_s, draw_seed(self.random), **fields)
        if start_s < end_s:
            fault = draw_ramps(self.random, fault) if has_ramps else fault
            if keeps_path_assumption(fault, self.faults):
                self.faults.append(fault)

    def draw_value(self, low: float, high: float) -> float:
        return draw_log_uniform(self.random, low, high)

    def add_link_failure(self, start_s: float) -> None:
        """Packets are lost until the routers converge on a longer link, which may be busy."""
        scope, duration_s = self.draw_scope(), self.draw_value(100, 4 * self.last_s)
        size_s, weights = self.draw_value(60e-6, 6e-3), draw_weights(self.random)
        self.add_fault("outage", scope, start_s, self.draw_value(0.05, 40))
        self.add_fault("detour", scope, start_s, duration_s, size_s=size_s, weights=weights)
        if self.random.random() < 0.5:
            kinds = ("poisson_queue", "tandem_queues", "microbursts", "port_selection")
            size_s, weights = self.draw_value(5e-6, 1e-3), draw_weights(self.random)
            kind = draw_element(self.random, kinds)
            self.add_fault(kind, scope, start_s, duration_s, size_s=size_s, weights=weights)

    def add_market_open(self, start_s: float) -> None:
        """Inbound data and outbound orders queue, while the load changes the host's temperature."""
        scope, duration_s = self.draw_scope(), self.draw_value(30, self.last_s)
        self.load_changes_s += [start_s + self.random.uniform(0, 10), start_s + duration_s]
        kinds = ("microbursts", "standing_queue", "tandem_queues", "poisson_queue", "cubic_flow")
        for weights in (INBOUND, OUTBOUND)[: self.random.integers(1, 3)]:
            kind, size_s = draw_element(self.random, kinds), self.draw_value(20e-6, 4e-3)
            self.add_fault(
                kind, scope, start_s, duration_s, size_s=size_s, weights=weights, has_ramps=True
            )

    def add_paced_transfer(self, start_s: float) -> None:
        weights = draw_element(self.random, (INBOUND, OUTBOUND))
        scope, duration_s = self.draw_scope(), self.draw_value(60, self.last_s)
        size_s = self.draw_value(50e-6, 3e-3)
        self.load_changes_s.append(start_s + self.draw_value(2, 60))
        self.add_fault("paced_sender", scope, start_s, duration_s, size_s=size_s, weights=weights)
        if self.random.random() < 0.6:
            kind = draw_element(self.random, ("microbursts", "tandem_queues", "rehashing", "ecmp"))
            size_s = self.draw_value(10e-6, 2e-3)
            self.add_fault(kind, scope, start_s, duration_s, size_s=size_s, weights=weights[::-1])

    def add_rainstorm(self, start_s: float) -> None:
        size_s, duration_s = self.draw_value(100e-6, 3e-3), self.draw_value(60, self.last_s)
        weights = draw_weights(self.random)
        self.add_fault(
            "rain_fade", self.draw_scope(), start_s, duration_s, size_s=size_s, weights=weights
        )

    def add_cooling_failure(self, start_s: float) -> None:
        """The oscillator changes its rate, and the servers lose or keep losing their reference."""
        self.load_changes_s.append(start_s)
        kind = draw_element(self.random, ("server_updates", "server_holdover", "server_stalls"))
        size_s, duration_s = self.draw_value(5e-6, 1e-3), self.draw_value(60, self.last_s)
        self.add_fault(kind, self.draw_scope(), start_s, duration_s, size_s=size_s)

    def add_maintenance(self, start_s: float) -> None:
        """The daemon restarts repeatedly while the host's load and its routes change."""
        self.load_changes_s.append(start_s)
        scope, size_s = self.draw_scope(), self.draw_value(30e-6, 3e-3)
        for _ in range(self.random.integers(1, 8)):
            downtime_s, uptime_s = self.draw_value(0.1, 30), self.draw_value(3, 90)
            age_s = round(
                min(start_s, draw_element(self.random, (0, 10 * self.random.random()))), 1
            )
            self.add_fault("restart", self.all_entries, start_s, downtime_s, size_s=age_s)
            weights = draw_weights(self.random)
            start_s += downtime_s
            self.add_fault("detour", scope, start_s, uptime_s, size_s=size_s, weights=weights)
            start_s += uptime_s

    def add_client_behaviour(self) -> None:
        for kind, scope, size_range_s in (
            ("port_selection", self.draw_scope(), (5e-6, 300e-6)),
            ("demand_polls", self.all_entries, (20e-6, 250e-6)),
            ("paired_requests", self.all_entries, (4e-6, 40e-6)),
        ):
            if self.random.random() < 0.5:
                start_s = draw_element(self.random, (0, 0, self.random.uniform(0, self.last_s)))
                size_s = self.draw_value(*size_range_s)
                self.add_fault(kind, scope, start_s, self.last_s, size_s=size_s)

    def add_lies(self, votes: list[int], liar_count: int) -> None:
        """Any of a lying vote's entries may tell the lie."""
        for fault in draw_lies(self.random, votes, liar_count, self.last_s):
            entries = np.flatnonzero(np.isin(self.votes, fault.servers)).tolist()
            count = draw_element(self.random, (len(entries), (len(entries) + 1) // 2))
            self.faults.append(replace(fault, servers=draw_subset(self.random, entries, count)))

    def shorten_route(self, entry: int, server: Server) -> Server:
        """Returns `server` with a declaration that becomes false when its first route ends."""
        size_s, weights = self.draw_value(20e-6, 1e-3), draw_weights(self.random)
        duration_s = self.random.uniform(0, self.last_s)
        self.add_fault("detour", [entry], 0, duration_s, size_s=size_s, weights=weights)
        delays_s = np.add(server.declared_delays_s, size_s * np.array(weights))
        return replace(server, declared_delays_s=delays_s.tolist())


INCIDENTS = (
    *(Fabric.add_link_failure, Fabric.add_market_open, Fabric.add_paced_transfer),
    *(Fabric.add_rainstorm, Fabric.add_cooling_failure, Fabric.add_maintenance),
)


def draw_fabric_scenario(seed: int, has_declarations: bool) -> Scenario:
    """Returns the scenario of `seed`. `has_declarations` changes none of its other fields."""
    random = np.random.default_rng([seed, 3])
    fabric = Fabric(random)
    servers = fabric.draw_servers()
    start_s = fabric.draw_value(5, fabric.last_s / 2)
    if random.random() < 0.7:
        fabric.add_link_failure(start_s)
    for _ in range(random.integers(1, 6)):
        start_s = (start_s + fabric.draw_value(1, fabric.last_s / 2)) % fabric.last_s
        draw_element(random, INCIDENTS)(fabric, start_s)
    fabric.add_client_behaviour()

    max_liars = (fabric.vote_count - 1) // 2
    tolerated_liars = max_liars - (random.random() < 0.15)
    votes = random.permutation(fabric.vote_count).tolist()
    # A declaration that becomes false counts as a liar for the whole trace.
    false_count = int(random.integers(tolerated_liars + 1)) if random.random() < 0.25 else 0
    for entry in np.flatnonzero(np.isin(fabric.votes, votes[:false_count])).tolist():
        servers[entry] = fabric.shorten_route(entry, servers[entry])
    if random.random() < 0.6:
        fabric.add_lies(votes[false_count:], tolerated_liars - false_count)
    if random.random() < 0.3:
        fabric.faults += list(
            draw_restarts(random, fabric.all_entries, fabric.faults, fabric.last_s)
        )
    return Scenario(
        seed=seed,
        duration_s=fabric.last_s + RECOVERY_S,
        tolerated_liars=tolerated_liars,
        has_declarations=has_declarations,
        poll_interval_s=draw_element(random, (0.5, 1, 1, 1, 1, 1, 4)),
        oscillator=draw_element(random, ("thermostat", "load_steps", *["host_load"] * 3)),
        servers=servers,
        faults=sorted(fabric.faults, key=lambda fault: fault.start_s),
        load_changes_s=sorted(round(time_s) for time_s in fabric.load_changes_s),
    )
