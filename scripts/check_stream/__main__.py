"""Runs a live stream under random faults, and checks its record against docs/stream.md."""

import argparse
import random
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from fault_pairs import Pair, count_pairs, format_pairs

from check_stream.disks import enter_mount_namespace
from check_stream.faults import FaultInjector
from check_stream.fleet import Fleet
from check_stream.plants import check_plants
from check_stream.rules import FINAL_RULES, check_record
from check_stream.schedule import Schedule, list_required_pairs

RECOVERY_TIMEOUT = 120
ROUTE_FLOORS: dict[str, bool | str] = {
    "false": False,
    "true": True,
    "quiet_direction": "quiet_direction",
}


def wait_for_recovery(fleet: Fleet) -> list[tuple[str, str]]:
    """Returns the violations, once none is left that a later revision could end."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT
    while True:
        is_late = time.monotonic() > deadline
        fleet.record_manifests()
        fleet.record_readers()
        for name in fleet.processes:
            fleet.inspect_process(name)
        violations = list(check_record(fleet.record))
        rules = {rule for rule, _ in violations}
        if not rules or not rules <= set(FINAL_RULES) or is_late:
            return violations
        time.sleep(1)


def report_workload(injector: FaultInjector, required_pairs: list[Pair]) -> list[str]:
    """Prints what the run exercised, and returns what it should have exercised too."""
    record = injector.fleet.record
    revisions = [revision.description for run in record.readers for revision in run.revisions]
    counts = {
        "events": len(record.batch_events),
        "certain": (record.batch_events["uncertain"] == 0).sum(),
        "unsynchronized": (record.batch_events["synchronized"] == 0).sum(),
        "route_compensated": record.appends["route_compensated"].sum(),
        "revisions": sum(revision["replaces_earlier"] for revision in revisions),
        "deleted files": injector.deletion_count,
        "removed copies": len(record.removals),
        "mergers": len(injector.fleet.mergers),
    }
    pair_counts = count_pairs(injector.periods)
    print(f"faults: {dict(sorted(Counter(period.fault for period in injector.periods).items()))}")
    print(format_pairs(pair_counts, required_pairs))
    print(", ".join(f"{name}: {count}" for name, count in counts.items()))
    required_counts = ["events", "certain"]
    if required_pairs:
        required_counts += ["revisions", "deleted files"]
    if required_pairs and injector.fleet.route_floors:
        required_counts.append("route_compensated")
    return [
        *(name for name in required_counts if not counts[name]),
        *(f"the pair {pair}" for pair in required_pairs if pair not in pair_counts),
    ]


def run_check(fleet: Fleet, options: argparse.Namespace) -> bool:
    fleet.start_all(options.power_loss)
    injector = FaultInjector(fleet)
    required_pairs = list_required_pairs(bool(fleet.record.lost_host)) if options.pairs else []
    Schedule(injector).run_faults(required_pairs, options.duration)
    for name in fleet.writer_names:
        fleet.close_writer(name)
    fleet.record_writers()
    if fleet.disks:
        fleet.accepts_reboots = True
        fleet.kill_process("merger0.stream")
        fleet.start_process("merger0.stream")
    start_time = time.monotonic()
    if not (violations := wait_for_recovery(fleet)):
        # A reader that starts now has only what the mergers have kept.
        fleet.kill_process("reader.complete")
        del fleet.reader_runs["complete"]
        fleet.start_process("reader.complete")
        violations = wait_for_recovery(fleet)
    record = fleet.record
    recovery_s = time.monotonic() - start_time
    omissions = report_workload(injector, required_pairs)
    print(f"memory: {record.max_memory_mib:.0f} MiB, recovery: {recovery_s:.0f} s")
    for omission in omissions:
        print(f"MISSING {omission}")
    for rule, count in Counter(rule for rule, _ in violations).items():
        print(f"VIOLATION of {rule}, first of {count}: {dict(reversed(violations))[rule]}")
    plants = list(check_plants(record)) if options.plant and not violations else []
    for rule, is_caught in plants:
        print(f"planted violation of {rule}: {'caught' if is_caught else 'MISSED'}")
    return not violations and not omissions and all(is_caught for _, is_caught in plants)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.SystemRandom().randrange(10**6))
    parser.add_argument("--duration", type=float, default=60, help="seconds of random faults")
    parser.add_argument("--pairs", action="store_true", help="first apply every pair of faults")
    parser.add_argument("--route-floors", choices=ROUTE_FLOORS, default="false")
    variants = parser.add_mutually_exclusive_group()
    variants.add_argument("--host-disk", action="store_true", help="let one host lose its disk")
    variants.add_argument("--power-loss", action="store_true", help="drop unsynced writes; as root")
    variants.add_argument("--plant", action="store_true", help="also check planted violations")
    options = parser.parse_args()
    if options.power_loss:
        enter_mount_namespace()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    directory = Path(tempfile.mkdtemp(prefix="curlew-stream-"))
    print(f"Seed {options.seed}. The files stay in {directory} if the check fails.", flush=True)
    generator = random.Random(options.seed)
    with Fleet(
        directory, generator, options.host_disk, ROUTE_FLOORS[options.route_floors]
    ) as fleet:
        has_passed = run_check(fleet, options)
    if has_passed:
        shutil.rmtree(directory)
    print("The stream kept its promises." if has_passed else "The check failed.")
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
