"""Prints how often carried answers exclude true time on traces that are built to make them."""

import random
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

from programs import BUILD_DIRECTORY, SOURCE_DIRECTORY
from search_bound.replay import ReplayCommand, measure_misses
from search_bound.scenario import Fault, Scenario, decode_scenario
from targets import format_target

# Each has a load step, a queue that cancels its drift in one direction, a step in the other, and
# two crashes.
TEMPLATE_PATHS = sorted((SOURCE_DIRECTORY / "scenarios/limits").glob("*-drift.json"))
MAX_SHIFT_S = 15
TARGET_PERCENT = 99.9


def vary_fault(fault: Fault, generator: random.Random) -> Fault:
    shift_s = generator.uniform(-MAX_SHIFT_S, MAX_SHIFT_S)
    return replace(
        fault,
        start_s=fault.start_s + shift_s,
        end_s=fault.end_s + shift_s,
        size_s=fault.size_s * generator.uniform(0.5, 1.5),
        seed=fault.seed if fault.kind == "restart" else generator.getrandbits(30),
    )


def draw_variant(seed: int) -> Scenario:
    generator = random.Random(seed)
    template = decode_scenario(generator.choice(TEMPLATE_PATHS).read_bytes())
    faults = [vary_fault(fault, generator) for fault in template.faults]
    return replace(template, seed=seed, faults=faults)


def measure_variant(seed: int) -> tuple[int, int, int]:
    """Returns the number of answers, the number of wrong ones, and the largest miss in ns."""
    command = ReplayCommand(BUILD_DIRECTORY / "bin/curlewctl", route_floors="true")
    _, misses_ns = measure_misses(command, draw_variant(seed))
    return len(misses_ns), int((misses_ns > 0).sum()), int(misses_ns.max(initial=0))


def main() -> None:
    trace_count = int(sys.argv[1]) if len(sys.argv) > 1 else 3000
    first_seed = int(sys.argv[2]) if len(sys.argv) > 2 else 1
    with ProcessPoolExecutor() as executor:
        seeds = range(first_seed, first_seed + trace_count)
        results = list(executor.map(measure_variant, seeds, chunksize=16))
    answer_counts, wrong_counts, misses_ns = zip(*results, strict=True)
    print(
        f"{sum(map(bool, wrong_counts)):,} of {trace_count:,} traces have a wrong answer: "
        f"{sum(wrong_counts):,} of {sum(answer_counts):,} answers, by up to {max(misses_ns):,} ns"
    )
    for name, wrong_share in (
        ("all traces", sum(wrong_counts) / sum(answer_counts)),
        ("the worst trace", max(wrong / max(count, 1) for count, wrong, _ in results)),
    ):
        percent = 100 * (1 - wrong_share)
        print(
            f"  coverage of {name}: {percent:.4f}% {format_target(percent, '>=', TARGET_PERCENT)}"
        )


if __name__ == "__main__":
    main()
