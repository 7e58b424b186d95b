"""Searches random traces inside the fault model for wrong answers of `curlewctl replay`."""

import argparse
import os
import sys
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from .fabric_generator import draw_fabric_scenario
from .generator import draw_scenario
from .metro import draw_metro_scenario
from .replay import (
    OUTSIDE_ASSUMPTION,
    RULES,
    VIOLATIONS,
    Outcome,
    ReplayCommand,
    check_scenario,
    minimize_scenario,
)
from .scenario import Scenario, decode_scenario, encode_scenario
from .simulation import count_wrong_answers
from .trace import build_trace

VARIANTS = {"undeclared": False, "declared": True}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="search-bound.sh", description=__doc__)
    default_build = Path(__file__).resolve().parents[2] / "build"
    build_directory = Path(os.environ.get("CURLEW_BUILD_DIRECTORY", default_build))
    parser.add_argument("--curlewctl", type=Path, default=build_directory / "bin/curlewctl")
    for mode in ("true", "quiet_direction"):
        # An optional value would consume the command's name.
        parser.add_argument(
            "--route-floors" if mode == "true" else f"--route-floors={mode}",
            action="store_const",
            const=mode,
            default="false",
            dest="route_floors",
            help=f"replay with route_floors set to {mode}",
        )
    commands = parser.add_subparsers(dest="command", required=True)
    search = commands.add_parser("search", help="check each seed with and without declarations")
    search.add_argument("--seed", type=int, default=0, help="the first seed")
    search.add_argument("--count", type=int, default=1000, help="the number of seeds")
    search.add_argument("--jobs", type=int, help="the number of processes; default: all cores")
    search.add_argument("--output-dir", type=Path, help="receives each scenario with a finding")
    families = search.add_mutually_exclusive_group()
    families.add_argument(
        "--fabric", action="store_true", help="draw groups, multipath routes and coupled faults"
    )
    families.add_argument(
        "--metro", action="store_true", help="draw maintenance, shared load and fan control"
    )
    families.add_argument(
        "--excess-lie", action="store_true", help="check the recovery from too many liars"
    )
    check = commands.add_parser("check", help="check one scenario")
    minimize = commands.add_parser("minimize", help="print a simpler scenario that breaks a rule")
    trace = commands.add_parser("trace", help="print a scenario's input for curlewctl replay")
    for command in (check, minimize, trace):
        command.add_argument("scenario", type=Path, help="a JSON file that search wrote")
    minimize.add_argument("rule", choices=RULES)
    classify = commands.add_parser(
        "classify", help="count a simulation's wrong answers inside the quiet-direction assumption"
    )
    classify.add_argument("scenario", type=Path, help="a TOML file that curlew-bench swarm wrote")
    classify.add_argument("--exact-host", type=int, help="trace this host with --with-fleet")
    arguments = parser.parse_args()
    if arguments.command == "search":
        for name, minimum in (("seed", 0), ("count", 1), ("jobs", 1)):
            if (value := getattr(arguments, name)) is not None and value < minimum:
                parser.error(f"--{name} must be at least {minimum}, got {value}")
    arguments.replay = ReplayCommand(arguments.curlewctl, arguments.route_floors)
    return arguments


def read_scenario(path: Path) -> Scenario:
    try:
        scenario = decode_scenario(path.read_bytes())
        build_trace(scenario)
    except (ArithmeticError, LookupError, TypeError, ValueError) as error:
        raise RuntimeError(f"{path} is not a valid scenario: {error!r}") from error
    return scenario


def check_seed(
    replay: ReplayCommand, draw_family: Callable[[int, bool], Scenario], seed: int
) -> dict[str, Outcome]:
    return {
        variant: check_scenario(replay, draw_family(seed, has_declarations))
        for variant, has_declarations in VARIANTS.items()
    }


def print_findings(name: str, outcome: Outcome) -> None:
    for rule, description in outcome.findings.items():
        severity = "VIOLATION" if rule in VIOLATIONS else "weakness"
        if rule == OUTSIDE_ASSUMPTION:
            severity = "wrong outside"
        print(f"{name}: {severity} of {rule}: {description}", flush=True)


def format_shares(query_counts: Counter[str]) -> str:
    total = query_counts["all"]
    shares = (
        f"{name} {count / total:.3%}" for name, count in query_counts.items() if name != "all"
    )
    return f"{total:,} queries: " + ", ".join(shares)


def search_seeds(arguments: argparse.Namespace) -> set[str]:
    """Prints each finding and a summary, and returns the rules that any trace breaks."""
    seeds = range(arguments.seed, arguments.seed + arguments.count)
    query_counts = {variant: Counter[str]() for variant in VARIANTS}
    trace_counts = {variant: Counter[str]() for variant in VARIANTS}
    draw_family: Callable[[int, bool], Scenario] = draw_fabric_scenario
    if arguments.metro:
        draw_family = draw_metro_scenario
    elif not arguments.fabric:
        draw_family = partial(draw_scenario, has_excess_lie=arguments.excess_lie)
    if arguments.output_dir:
        arguments.output_dir.mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(arguments.jobs) as executor:
        results = executor.map(partial(check_seed, arguments.replay, draw_family), seeds)
        for seed, outcomes in zip(seeds, results, strict=True):
            for variant, outcome in outcomes.items():
                print_findings(f"{seed}-{variant}", outcome)
                query_counts[variant].update(outcome.query_counts)
                trace_counts[variant].update(outcome.findings.keys())
                if outcome.findings and arguments.output_dir:
                    text = encode_scenario(draw_family(seed, VARIANTS[variant]))
                    (arguments.output_dir / f"{seed}-{variant}.json").write_text(text)
    for variant, counts in trace_counts.items():
        print(f"{variant}: {format_shares(query_counts[variant])}")
        rules = ", ".join(f"{rule} {counts[rule]}" for rule in RULES)
        print(f"{variant}: findings in {len(seeds):,} traces: {rules}")
    return {rule for counts in trace_counts.values() for rule in counts}


def run_command(arguments: argparse.Namespace) -> set[str]:
    """Returns the broken rules that the command has reported."""
    if arguments.command == "search":
        return search_seeds(arguments)
    if arguments.command == "classify":
        curlew_bench = arguments.curlewctl.with_name("curlew-bench")
        counts = count_wrong_answers(curlew_bench, arguments.scenario, arguments.exact_host)
        print(f"wrong answers: {counts['inside']} inside, {counts['outside']} outside")
        return {"coverage"} if counts["inside"] else set()
    scenario = read_scenario(arguments.scenario)
    if arguments.command == "trace":
        sys.stdout.write(build_trace(scenario).text)
        return set()
    outcome = check_scenario(arguments.replay, scenario)
    if arguments.command == "check":
        print_findings(arguments.scenario.stem, outcome)
        print(format_shares(outcome.query_counts))
        return set(outcome.findings)
    if arguments.rule not in outcome.findings:
        raise RuntimeError(f"{arguments.scenario} does not break the rule {arguments.rule}")
    scenario = minimize_scenario(arguments.replay, scenario, arguments.rule)
    sys.stdout.write(encode_scenario(scenario))
    return set()


def main() -> int:
    try:
        return 0 if run_command(parse_arguments()).isdisjoint(VIOLATIONS) else 1
    except (OSError, RuntimeError) as error:
        print(f"search-bound.sh: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
