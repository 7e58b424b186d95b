"""Applies two faults at once, and finds the pairs that overlapped in a record.

A fault is named "COMPONENT KIND", such as "relay old disk". A pair is two names in sorted order.
"""

import contextlib
import itertools
import random
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from typing import NamedTuple

Pair = tuple[str, str]

NODE_FAULT_KINDS = ("kill", "pause", "cut-off", "old disk", "empty disk")
# A shorter overlap may end before either fault has had an effect.
MIN_OVERLAP_S = 0.1


class FaultPeriod(NamedTuple):
    """The fault was in effect throughout. Two periods of one `process` are no pair."""

    fault: str
    process: str
    start_s: float
    end_s: float


def make_pair(first: str, second: str) -> Pair:
    return min(first, second), max(first, second)


def apply_pair(
    faults: Iterable[contextlib.AbstractContextManager[object]],
    generator: random.Random,
    sleep: Callable[[float], None],
) -> None:
    """Starts the faults in a random order, and ends them in another."""
    pending_faults = list(faults)
    generator.shuffle(pending_faults)
    with contextlib.ExitStack() as cleanup:
        stacks = [cleanup.enter_context(contextlib.ExitStack()) for _ in pending_faults]
        for stack, fault in zip(stacks, pending_faults, strict=True):
            stack.enter_context(fault)
            sleep(generator.choice([0, generator.uniform(0, 1)]))
        sleep(generator.choice([0.2, 1, 3.5]) * generator.uniform(0.7, 1.3))
        for stack in generator.sample(stacks, len(stacks)):
            stack.close()
            sleep(generator.choice([0, generator.uniform(0, 1)]))


def count_pairs(periods: Iterable[FaultPeriod]) -> Counter[Pair]:
    return Counter(
        make_pair(first.fault, second.fault)
        for first, second in itertools.combinations(periods, 2)
        if first.process != second.process
        and min(first.end_s, second.end_s) - max(first.start_s, second.start_s) >= MIN_OVERLAP_S
    )


def format_pairs(counts: Counter[Pair], required_pairs: Collection[Pair]) -> str:
    """Returns a triangular table of the counts, with "!" for an absent required pair."""
    faults = sorted({fault for pair in [*counts, *required_pairs] for fault in pair})
    lines = [" " * 28 + "".join(f"{number:4}" for number in range(1, len(faults) + 1))]
    for index, fault in enumerate(faults):
        pairs = [(other, fault) for other in faults[: index + 1]]
        cells = [counts[pair] or ("!" if pair in required_pairs else ".") for pair in pairs]
        lines.append(f"{index + 1:4} {fault:23}" + "".join(f"{cell:>4}" for cell in cells))
    if required_pairs:
        exercised_count = sum(pair in counts for pair in required_pairs)
        lines.append(f"  {exercised_count} of {len(required_pairs)} required pairs overlapped")
    return "\n".join(lines)
