"""Times a 10 ms slice of stamp_file_generator's files, and one machine's part of a merge."""

import argparse
import json
import statistics
import subprocess
import time
from pathlib import Path

from programs import build_command
from targets import format_target

START_TIME_NS = 1_800_000_000_000_000_000
RECORD_SIZE = 40
SLICE_DURATION_NS = 10_000_000
ROUND_COUNT = 3
TARGET_SLICE_SECONDS = 1
TARGET_MILLION_EVENTS_PER_SECOND = 114


def measure_merge(label: str, paths: list[Path], *options: object) -> tuple[float, float]:
    """Prints and returns the median seconds and the millions of events a second."""
    names = [path.name for path in paths]
    command = build_command("curlewctl", "merge", "--json", "--no-header", *options, *names)
    durations = []
    for _ in range(ROUND_COUNT):
        start_time = time.monotonic()
        result = subprocess.run(
            command,
            cwd=paths[0].parent,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            check=True,
        )
        durations.append(time.monotonic() - start_time)
    event_count = json.loads(result.stderr)["event_count"]
    seconds = statistics.median(durations)
    rate = event_count / seconds / 1e6
    print(
        f"{label}: {event_count} events in {seconds:.2f} s ({min(durations):.2f} to "
        f"{max(durations):.2f}), {rate:.0f} million a second",
        end=" ",
    )
    return seconds, rate


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--machine-index", type=int, default=0)
    parser.add_argument("--machine-count", type=int, default=1)
    arguments = parser.parse_args()
    paths = sorted(arguments.directory.glob("*.bin"))
    # Each file spans the whole duration.
    command = build_command("curlewctl", "merge", "--format=npy", "--no-header", paths[0])
    last_record = subprocess.check_output(command, stderr=subprocess.DEVNULL)[-RECORD_SIZE:]
    duration_ns = int.from_bytes(last_record[:8], "little") - START_TIME_NS

    if arguments.machine_count == 1:
        from_ns = START_TIME_NS + (duration_ns - SLICE_DURATION_NS) // 2
        for name in ("npy", "csv"):
            options = ("--format", name, "--from", from_ns, "--to", from_ns + SLICE_DURATION_NS)
            seconds, _ = measure_merge(f"10 ms slice, {name}", paths, *options)
            print(format_target(seconds, "<=", TARGET_SLICE_SECONDS))

    limits = [
        f"{option}={START_TIME_NS + duration_ns * index // arguments.machine_count}"
        for index, option in enumerate(("--from", "--to"), arguments.machine_index)
        if 0 < index < arguments.machine_count
    ]
    label = f"part {arguments.machine_index + 1} of {arguments.machine_count}, npy"
    _, rate = measure_merge(label, paths, "--format", "npy", *limits)
    is_whole = arguments.machine_count == 1
    print(format_target(rate, ">=", TARGET_MILLION_EVENTS_PER_SECOND) if is_whole else "")


if __name__ == "__main__":
    main()
