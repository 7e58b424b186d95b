"""Faults that change which exchanges exist, and faults of honest servers."""

import numpy as np

from .scenario import Exchanges, Fault, draw_element, draw_log_uniform, draw_period_indexes

AVAILABILITY_FAULTS = (
    *("outage", "random_loss", "loss_bursts", "policer", "fast_polls", "slow_polls"),
    *("server_holdover", "server_stalls"),
)


def apply_availability_fault(fault: Fault, server_index: int, exchanges: Exchanges) -> None:
    random = np.random.default_rng([fault.seed, fault.seed % 2 * server_index])
    elapsed_s = exchanges.send_s - fault.start_s
    match fault.kind:
        case "outage" | "restart":
            exchanges.is_lost[:] = True
        case "random_loss":
            exchanges.is_lost |= random.uniform(0.1, 0.95) > random.random(len(elapsed_s))
        case "loss_bursts":
            mean_s = draw_log_uniform(random, 1, 40)
            exchanges.is_lost |= (
                draw_period_indexes(random, fault, exchanges.send_s, mean_s) % 2 == 0
            )
        case "policer":
            # Other traffic empties the token bucket early in each refill period.
            phase = elapsed_s / draw_log_uniform(random, 0.9, 30) % 1
            exchanges.is_lost |= phase > random.uniform(0.1, 0.7)
        case "fast_polls":
            exchanges.poll_stride[:] = 1
        case "detour_polls":
            exchanges.poll_stride[:] = np.minimum(exchanges.poll_stride, random.choice((2, 4)))
        case "slow_polls":
            exchanges.poll_stride *= draw_element(random, (2, 4, 8, 16, 64))
        case "server_holdover":
            exchanges.root_distance_s += fault.size_s * elapsed_s / (fault.end_s - fault.start_s)
            exchanges.error_share[:] = draw_element(random, (-1, -0.3, 0.3, 1))
        case "server_stalls":
            exchanges.service_s += random.exponential(fault.size_s, len(elapsed_s))
        case _:
            raise ValueError(f"unknown fault kind {fault.kind!r}")
