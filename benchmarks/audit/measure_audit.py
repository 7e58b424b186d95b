"""Prints the time and memory of audit and restamp, after checking each audit's verdict."""

import json
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

from command_cost import COST_HEADING, print_cost
from programs import build_command, measure_command
from targets import format_target

HOST_COUNT = 4000
# A day of 4,000 different histories would take 130 GB. These exceed the processor's caches.
HISTORY_COUNT = 40
EPOCH_NS = 1_800_000_000 * 10**9
# The name, the option, and limits on the proved share. The generated bound crosses 201 us
# once a second.
TOLERANCE_CASES = [
    ("no violation", "--tolerance=1ms", (1, 1)),
    ("sawtooth", "--tolerance=201us", (0.4, 0.99)),
]


def generate_history(directory: Path, hour_count: int, *options: str) -> None:
    directory.mkdir()
    duration = f"--duration={hour_count}h"
    measure_command(build_command("history_generator", directory, duration, *options))


def check_verdict(
    directory: Path, arguments: list[str], hour_count: int, min_share: float, max_share: float
) -> None:
    """Exits unless every host has a full record, and the proved share is in this range."""
    command = build_command("curlewctl", "audit", "--json", *arguments)
    members = []
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout
        for line in process.stdout:
            # One host's report continues with an object for each second.
            if line.startswith('  "violations"'):
                members.append('"violations": []}')
                process.kill()
                break
            members.append(line)
    report = json.loads("".join(members))
    if not min_share <= report["proved"] <= max_share:
        sys.exit(f"expected a proved share of {min_share} to {max_share}, got {report['proved']}")
    for host in report.get("hosts", [report]):
        graded_hours = (host["proved_ns"] + host["above_tolerance_ns"]) / 3600e9
        if host["defects"] or abs(graded_hours - hour_count) > 1e-3:
            sys.exit(f"expected {hour_count} h of answers without a defect, got {host}")


def write_capture(path: Path, times_ns: range) -> None:
    with path.open("wb") as output:
        output.write(struct.pack("<IHHiIII", 0xA1B23C4D, 2, 4, 0, 0, 65535, 1))
        output.writelines(struct.pack("<4I64x", *divmod(ns, 10**9), 64, 64) for ns in times_ns)


def measure_host(directory: Path, hour_count: int, row_count: int) -> None:
    generate_history(directory, hour_count)
    for name, tolerance, shares in TOLERANCE_CASES:
        arguments = ["--state-dir=.", tolerance]
        check_verdict(directory, arguments, hour_count, *shares)
        name = f"audit, {hour_count} h, {name}"
        print_cost(name, directory, "curlewctl", "audit", "--json", *arguments)
    end_ns = hour_count * 3600 * 10**9
    step_ns = end_ns // row_count
    counters = range(step_ns // 2, end_ns, step_ns)
    times_ns = range(EPOCH_NS + counters.start, EPOCH_NS + end_ns, step_ns)
    for column, values in (("counter", counters), ("system_time_ns", times_ns)):
        with (directory / f"{column}.csv").open("w") as output:
            output.write(f"{column}\n")
            output.writelines(f"{value}\n" for value in values)
    write_capture(directory / "packets.pcap", times_ns)
    for file_name in ("counter.csv", "system_time_ns.csv", "packets.pcap"):
        name = f"restamp, {hour_count} h, {row_count:,} in {file_name}"
        print_cost(
            name, directory, "curlewctl", "restamp", "--state-dir=.", "--max-slew-ppm=10", file_name
        )


def measure_refinement(directory: Path) -> None:
    """The refined bounds matter least at the ends of these tolerances, and most between them."""
    generate_history(directory, 1440, "--noisy")
    for tolerance, shares in (
        ("1ms", (1, 1)),
        ("50us", (0.3, 0.7)),
        ("35us", (0.01, 0.3)),
        ("5us", (0, 0)),
    ):
        arguments = [".", f"--tolerance={tolerance}"]
        check_verdict(directory, arguments, 1440, *shares)
        name = f"audit, 1440 h, busy network, {tolerance}"
        print_cost(name, directory, "curlewctl", "audit", *arguments)


def measure_fleet(directory: Path) -> None:
    generate_history(directory, 24, f"--hosts={HOST_COUNT}", f"--histories={HISTORY_COUNT}")
    hosts = sorted(path.name for path in directory.iterdir())
    for (name, tolerance, shares), output_option in zip(
        TOLERANCE_CASES, ("--html", "--json"), strict=True
    ):
        check_verdict(directory, [tolerance, *hosts], 24, *shares)
        name = f"audit {output_option}, {len(hosts):,} hosts, 24 h, {name}"
        cost = print_cost(name, directory, "curlewctl", "audit", output_option, tolerance, *hosts)
        print(
            f"    seconds {format_target(cost.wall_seconds, '<=', 60)}, "
            f"MiB {format_target(cost.memory_mib, '<=', 512)}"
        )


def main() -> None:
    print(COST_HEADING)
    with tempfile.TemporaryDirectory(prefix="curlew-audit-") as directory_name:
        directory = Path(directory_name)
        measure_host(directory / "hour", 1, 1000)
        measure_host(directory / "months", 1440, 10_000_000)
        measure_refinement(directory / "noisy")
        measure_fleet(directory / "fleet")


if __name__ == "__main__":
    main()
