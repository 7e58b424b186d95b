"""Prints the time and memory of audit and restamp."""

import struct
import tempfile
from pathlib import Path

from command_cost import COST_HEADING, print_cost
from programs import build_command, measure_command
from targets import format_target

HOST_COUNT = 4000
EPOCH_NS = 1_800_000_000 * 10**9
# The generated bound crosses this tolerance in every second.
SAWTOOTH_TOLERANCE = "--tolerance=201us"


def generate_history(directory: Path, hour_count: int, *options: str) -> None:
    directory.mkdir()
    duration = f"--duration={hour_count}h"
    measure_command(build_command("history_generator", directory, duration, *options))


def write_capture(path: Path, times_ns: range) -> None:
    with path.open("wb") as output:
        output.write(struct.pack("<IHHiIII", 0xA1B23C4D, 2, 4, 0, 0, 65535, 1))
        output.writelines(struct.pack("<4I64x", *divmod(ns, 10**9), 64, 64) for ns in times_ns)


def measure_host(directory: Path, hour_count: int, row_count: int) -> None:
    generate_history(directory, hour_count)
    for name, tolerance in (("no violation", "--tolerance=1ms"), ("sawtooth", SAWTOOTH_TOLERANCE)):
        name = f"audit, {hour_count} h, {name}"
        print_cost(name, directory, "curlewctl", "audit", "--state-dir=.", "--json", tolerance)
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
    for tolerance in ("1ms", "50us", "35us", "5us"):
        name = f"audit, 1440 h, busy network, {tolerance}"
        print_cost(name, directory, "curlewctl", "audit", ".", f"--tolerance={tolerance}")


def measure_fleet(directory: Path) -> None:
    """The hosts share one history, so it is read from the page cache and takes one host's space."""
    generate_history(directory, 24)
    hosts = [f"host-{index}" for index in range(HOST_COUNT)]
    for host in hosts:
        (directory / host).mkdir()
        (directory / host / "history").symlink_to(directory / "history")
    for name, options in (
        ("no violation, HTML", ["--tolerance=1ms", "--html"]),
        ("sawtooth, JSON", [SAWTOOTH_TOLERANCE, "--json"]),
    ):
        name = f"audit, {HOST_COUNT:,} hosts, 24 h, {name}"
        cost = print_cost(name, directory, "curlewctl", "audit", *options, *hosts)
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
