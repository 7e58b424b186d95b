"""Turns a scenario into the input of `curlewctl replay` and its ground truth."""

from dataclasses import dataclass

import numpy as np

from .availability import apply_availability_fault
from .delays import DELAY_PROCESSES, apply_delay
from .fabric_faults import CLIENT_REACTIONS, FABRIC_FAULTS, apply_fabric_fault
from .lies import LIES, apply_lie
from .metro import METRO_FAULTS, apply_metro_fault
from .oscillator import Oscillator
from .quiet_assumption import PathDelays
from .scenario import FORWARD, REVERSE, Exchanges, Floats, Integers, Mask, Scenario, Server

EPOCH_NS = 1_811_000_000 * 10**9
COUNTER_ORIGIN_NS = 86_400 * 10**9
QUERY_INTERVAL_S = 0.5
# Keeps honest exchanges honest after their timestamps are rounded to nanoseconds.
ROUNDING_MARGIN_S = 3e-9
# An exchange is clean if its offset error and its excess delay are both within this limit.
CLEAN_LIMIT_S = 20e-6
CLEAN_MAX_AGE_S = 5
CLEAN_MAJORITY_DURATION_S = 30
HEADER = (
    "kind,server,counter_send,server_receive_ns,server_transmit_ns,counter_receive,root_distance_ns"
    ",group"
)


@dataclass(frozen=True)
class Trace:
    """The CSV text, and arrays with one element for each query."""

    text: str
    query_s: Floats
    true_time_ns: Integers
    true_rate_ppb: Floats
    # Whether most votes have given recent clean exchanges for CLEAN_MAJORITY_DURATION_S.
    has_clean_majority: Mask
    is_inside_fault_model: Mask
    # One element for each server.
    paths: list[PathDelays]


def round_to_ns(times_s: Floats) -> Integers:
    return np.asarray(np.rint(times_s * 1e9), dtype=np.int64)


def read_counter(oscillator: Oscillator, times_s: Floats) -> Integers:
    return COUNTER_ORIGIN_NS + round_to_ns(times_s + oscillator.compute_offsets(times_s))


def build_exchanges(scenario: Scenario, server_index: int, oscillator: Oscillator) -> Exchanges:
    """Returns the exchanges with one server that were requested and answered."""
    random = np.random.default_rng([scenario.seed, 1, server_index])
    server = scenario.servers[server_index]
    stride = max(1, min(8, int(scenario.poll_interval_s / 0.1)))
    step_s = scenario.poll_interval_s / stride
    first_s = scenario.poll_interval_s * server_index / len(scenario.servers)
    count = int((scenario.duration_s - first_s) / step_s)
    send_s = first_s + step_s * (np.arange(count) + random.uniform(0, 0.05, count))
    exchanges = Exchanges(
        send_s=send_s,
        excess_s=ROUNDING_MARGIN_S
        + server.jitter_s * random.weibull(random.uniform(0.7, 2.5), (2, count)),
        lie_s=np.zeros((2, count)),
        service_s=random.uniform(2e-6, 20e-6, count),
        root_distance_s=np.full(count, server.root_distance_s),
        error_share=server.error_share * np.cos(2 * np.pi * send_s / server.error_period_s),
        counter_offset_s=oscillator.compute_offsets(send_s),
        poll_stride=np.full(count, stride),
        is_lost=np.zeros(count, dtype=np.bool_),
    )
    # The client's reactions and then the lies come last, because they depend on the delays.
    for fault in sorted(
        scenario.faults, key=lambda fault: (fault.kind in LIES, fault.kind in CLIENT_REACTIONS)
    ):
        affected = exchanges.select_interval(fault.start_s, fault.end_s)
        if server_index not in fault.servers or len(affected.send_s) < 2:
            continue
        if fault.kind in DELAY_PROCESSES:
            apply_delay(fault, server_index, affected)
        elif fault.kind in FABRIC_FAULTS:
            apply_fabric_fault(fault, server_index, server, affected)
        elif fault.kind in METRO_FAULTS:
            apply_metro_fault(fault, server_index, affected)
        elif fault.kind in LIES:
            apply_lie(fault, server, scenario.has_declarations, affected)
        else:
            apply_availability_fault(fault, server_index, affected)
    is_answered = (np.arange(count) % exchanges.poll_stride == 0) & ~exchanges.is_lost
    return Exchanges(**{name: array[..., is_answered] for name, array in vars(exchanges).items()})


def compute_timestamps(server: Server, exchanges: Exchanges) -> tuple[Floats, Floats, Floats]:
    """Returns the server's receive and transmit timestamps, and the reply's true arrival time."""
    receive_s = exchanges.send_s + server.min_delays_s[FORWARD] + exchanges.excess_s[FORWARD]
    transmit_s = receive_s + exchanges.service_s
    error_s = exchanges.error_share * exchanges.root_distance_s
    return (
        receive_s + error_s + exchanges.lie_s[FORWARD],
        transmit_s + error_s + exchanges.lie_s[REVERSE],
        transmit_s + server.min_delays_s[REVERSE] + exchanges.excess_s[REVERSE],
    )


def has_recent_event(events_s: Floats, query_s: Floats, max_age_s: float) -> Mask:
    events_s = np.sort(events_s)
    earlier_counts = np.searchsorted(events_s, query_s - max_age_s)
    return np.searchsorted(events_s, query_s, side="right") > earlier_counts


def build_trace(scenario: Scenario) -> Trace:
    random = np.random.default_rng([scenario.seed, 2])
    oscillator = Oscillator(
        random, scenario.oscillator, scenario.duration_s, scenario.load_changes_s
    )
    query_count = int(scenario.duration_s / QUERY_INTERVAL_S)
    queries_s = [QUERY_INTERVAL_S * (np.arange(query_count) + random.random(query_count))]
    rows = [HEADER + scenario.has_declarations * ",min_forward_delay_ns,min_reverse_delay_ns"]
    clean_arrivals_s: dict[str | int, Floats] = {}
    paths = []
    for index, server in enumerate(scenario.servers):
        exchanges = build_exchanges(scenario, index, oscillator)
        receive_s, transmit_s, arrival_s = compute_timestamps(server, exchanges)
        columns = (
            read_counter(oscillator, exchanges.send_s),
            EPOCH_NS + round_to_ns(receive_s),
            EPOCH_NS + round_to_ns(transmit_s),
            read_counter(oscillator, arrival_s),
            round_to_ns(exchanges.root_distance_s),
        )
        row_format = f"exchange,s{index},%d,%d,%d,%d,%d,{server.group}"
        if scenario.has_declarations:
            row_format += "".join(f",{int(value * 1e9)}" for value in server.declared_delays_s)
        rows += map(row_format.__mod__, zip(*(column.tolist() for column in columns), strict=True))

        # A backward step is visible only to queries just before and after a page update.
        sampled_s = arrival_s[exchanges.service_s < 3e-6]
        queries_s += [sampled_s - 5e-9, sampled_s + 5e-9]

        forward_s, reverse_s = scenario.has_declarations * np.array(server.declared_delays_s)
        asymmetry_s = (receive_s - exchanges.send_s) - (arrival_s - transmit_s)
        is_clean = (
            (np.abs(asymmetry_s) / 2 < CLEAN_LIMIT_S)
            & (np.abs(asymmetry_s - forward_s + reverse_s) / 2 < CLEAN_LIMIT_S)
            & (exchanges.excess_s.sum(axis=0) < CLEAN_LIMIT_S)
            & ~exchanges.lie_s.any(axis=0)
            & (exchanges.root_distance_s == server.root_distance_s)
        )
        vote = server.group or index
        clean_arrivals_s[vote] = np.append(clean_arrivals_s.get(vote, []), arrival_s[is_clean])
        delays_s = np.array([receive_s - exchanges.send_s, arrival_s - transmit_s])
        paths.append(PathDelays(vote, arrival_s, delays_s, exchanges.root_distance_s))

    for fault in scenario.faults:
        if fault.kind == "restart":
            times_s = np.array([fault.start_s - fault.size_s, fault.end_s])
            row_format = "restart,,%d,,,%d,," + scenario.has_declarations * ",,"
            rows.append(row_format % tuple(read_counter(oscillator, times_s)))

    query_s = np.sort(np.concatenate(queries_s))
    query_format = "query,,,,,%d,," + scenario.has_declarations * ",,"
    rows += map(query_format.__mod__, read_counter(oscillator, query_s).tolist())
    clean_counts = np.sum(
        [
            has_recent_event(times_s, query_s, CLEAN_MAX_AGE_S)
            for times_s in clean_arrivals_s.values()
        ],
        axis=0,
    )
    minority_s = np.append(0, query_s[2 * clean_counts <= len(clean_arrivals_s)])
    return Trace(
        text="\n".join(rows) + "\n",
        query_s=query_s,
        true_time_ns=EPOCH_NS + round_to_ns(query_s),
        true_rate_ppb=1e9 * oscillator.compute_rates(query_s),
        has_clean_majority=~has_recent_event(minority_s, query_s, CLEAN_MAJORITY_DURATION_S),
        is_inside_fault_model=query_s >= scenario.fault_model_start_s,
        paths=paths,
    )
