"""Runs a live stream under random faults, and checks its record against docs/stream.md."""

import argparse
import random
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from check_stream.faults import FaultInjector
from check_stream.fleet import Fleet
from check_stream.plants import check_plants
from check_stream.rules import FINAL_RULES, check_record

RECOVERY_TIMEOUT = 120


def wait_for_recovery(fleet: Fleet) -> list[tuple[str, str]]:
    """Returns the violations, once none is left that a later revision could end."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT
    while True:
        fleet.record_manifests()
        fleet.record_readers()
        for name in fleet.processes:
            fleet.inspect_process(name)
        violations = list(check_record(fleet.record))
        rules = {rule for rule, _ in violations}
        if not rules or not rules <= set(FINAL_RULES) or time.monotonic() > deadline:
            return violations
        time.sleep(1)


def run_check(fleet: Fleet, duration: float, plants_violations: bool) -> bool:
    fleet.start_all()
    injector = FaultInjector(fleet)
    injector.run_faults(duration)
    for name in fleet.writer_names:
        fleet.close_writer(name)
    fleet.record_writers()
    start_time = time.monotonic()
    if not (violations := wait_for_recovery(fleet)):
        # A reader that starts now has only what the mergers have kept.
        fleet.kill_process("reader.complete")
        del fleet.reader_runs["complete"]
        fleet.start_process("reader.complete")
        violations = wait_for_recovery(fleet)
    record = fleet.record
    revisions = [revision for run in record.readers for revision in run.revisions]
    print(
        f"mergers: {len(fleet.mergers)}, events: {len(record.batch_events)}, "
        f"unsynchronized: {(~record.batch_events['synchronized']).sum()}, "
        f"revisions: {sum(revision.description['replaces_earlier'] for revision in revisions)}, "
        f"memory: {record.max_memory_mib:.0f} MiB, "
        f"recovery: {time.monotonic() - start_time:.0f} s, faults: {dict(injector.counts)}"
    )
    for rule, details in violations[:30]:
        print(f"VIOLATION of {rule}: {details}")
    plants = list(check_plants(record)) if plants_violations and not violations else []
    for rule, is_caught in plants:
        print(f"planted violation of {rule}: {'caught' if is_caught else 'MISSED'}")
    return not violations and all(is_caught for _, is_caught in plants)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.SystemRandom().randrange(10**6))
    parser.add_argument("--duration", type=float, default=60, help="seconds of faults")
    parser.add_argument("--plant", action="store_true", help="also check planted violations")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    directory = Path(tempfile.mkdtemp(prefix="curlew-stream-"))
    print(f"Seed {options.seed}. The files stay in {directory} if the check fails.", flush=True)
    generator = random.Random(options.seed)
    with Fleet(directory, generator, generator.random() < 0.3 and not options.plant) as fleet:
        has_passed = run_check(fleet, options.duration, options.plant)
    if has_passed:
        shutil.rmtree(directory)
    print("The stream kept its promises." if has_passed else "The check failed.")
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
