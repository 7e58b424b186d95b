"""Runs curlewctl merge and mergecap alternately on many hosts' captures, and checks the merge."""

import argparse
import mmap
import multiprocessing
import struct
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

import numpy as np
from capture_files import encode_pcap
from history_files import EPOCH_NS, SECOND_NS
from programs import Measurement, build_command, measure_command
from targets import format_target

ROUND_COUNT = 3
TARGET_RATIO = 2
TARGET_MEMORY_MIB = 512
# Mostly small frames, as in market data. Each file repeats these sizes.
FRAME_SIZES = [64, 64, 78, 90, 110, 131, 200, 550]
# The offset in a frame of its host's index and its own index, after the Ethernet header.
TAG_OFFSET = 14


def write_capture(path: Path, host_index: int, packet_count: int) -> None:
    """Writes packets at random times in 10 s. `packet_count` is a multiple of len(FRAME_SIZES)."""
    offsets_ns = np.random.default_rng(host_index).integers(0, 10 * SECOND_NS, packet_count)
    times_ns = EPOCH_NS + 60 * SECOND_NS + np.sort(offsets_ns)
    columns = []
    for first_index, size in enumerate(FRAME_SIZES):
        indexes = np.arange(first_index, packet_count, len(FRAME_SIZES))
        records = np.zeros(len(indexes), f"<u4,<u4,(2,)<u4,V{TAG_OFFSET},<u4,<u4,V{size - 22}")
        records["f0"], records["f1"] = np.divmod(times_ns[indexes], SECOND_NS)
        records["f2"], records["f4"], records["f5"] = size, host_index, indexes
        columns.append(records.view(np.uint8).reshape(len(indexes), -1))
    path.write_bytes(encode_pcap([]) + np.hstack(columns).tobytes())


def write_inputs(directory: Path, names: list[str], packet_counts: list[int]) -> None:
    for host_index, (name, packet_count) in enumerate(zip(names, packet_counts, strict=True)):
        path = directory / name
        path.parent.mkdir()
        measure_command(build_command("history_generator", path.parent, "--duration=1h"))
        write_capture(path, host_index, packet_count)


def check_output(path: Path, packet_counts: list[int]) -> None:
    """Exits unless `path` has each packet once, in time order, with its size and an interval."""
    next_indexes = [0] * len(packet_counts)
    previous_time = (0, 0)
    offset = 0
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as contents:
        while offset < len(contents):
            block_type, block_size, _, high, low, size = struct.unpack_from("<6I", contents, offset)
            if block_type == 6:
                host_index, index = struct.unpack_from("<II", contents, offset + 28 + TAG_OFFSET)
                if (
                    (high, low) < previous_time
                    or (index, size) != (next_indexes[host_index], FRAME_SIZES[index % 8])
                    or contents.find(b" latest_ns=", offset + size, offset + block_size) < 0
                ):
                    sys.exit(f"packet {index} of host {host_index} is wrong at byte {offset}")
                previous_time = high, low
                next_indexes[host_index] += 1
            offset += block_size
    if next_indexes != packet_counts:
        sys.exit(f"expected {sum(packet_counts)} packets, got {sum(next_indexes)}")


def call_in_child(function: Callable[..., None], *arguments: object) -> None:
    """A measured command inherits the peak memory of this process, which must stay small."""
    process = multiprocessing.Process(target=function, args=arguments)
    process.start()
    process.join()
    if process.exitcode != 0:
        sys.exit(1)


def compare_commands(heading: str, directory: Path, names: list[str], output: str) -> None:
    """`output` is a file name, or "-" to discard the output. The merge's file remains."""
    merge_options = ["--max-slew-ppm=10", "--format=pcapng", *["-o", output] * (output != "-")]
    commands = {
        "mergecap": ["mergecap", "-w", output, *names],
        "merge": build_command("curlewctl", "merge", *merge_options, *names),
    }
    results: dict[str, list[Measurement]] = {name: [] for name in commands}
    for _ in range(ROUND_COUNT):
        for name, command in commands.items():
            (directory / output).unlink(missing_ok=True)
            results[name].append(measure_command(command, cwd=directory, stdout=subprocess.DEVNULL))
    print(f"{heading}, median (minimum to maximum) of {ROUND_COUNT} runs:")
    medians = {name: sorted(runs)[ROUND_COUNT // 2] for name, runs in results.items()}
    for name, runs in results.items():
        print(
            f"  {name:8} {medians[name].wall_seconds:6.2f} s ({min(runs).wall_seconds:.2f} to "
            f"{max(runs).wall_seconds:.2f}), {medians[name].cpu_seconds:.1f} CPU seconds"
        )
    ratio = medians["mergecap"].wall_seconds / medians["merge"].wall_seconds
    memory_mib = max(run.memory_mib for run in results["merge"])
    print(
        f"  {ratio:.1f} times as fast as mergecap {format_target(ratio, '>=', TARGET_RATIO)}, "
        f"{memory_mib:.0f} MiB {format_target(memory_mib, '<=', TARGET_MEMORY_MIB)}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=100)
    parser.add_argument("--packets", type=int, default=10_000_000)
    arguments = parser.parse_args()
    # By Zipf's law, the busiest of 100 hosts has a fifth of the packets.
    weights = 1 / np.arange(1, arguments.files + 1)
    group_counts = np.ceil(arguments.packets / len(FRAME_SIZES) * weights / weights.sum())
    packet_counts = [int(count) * len(FRAME_SIZES) for count in group_counts]
    names = [f"{index:04}/feed.pcap" for index in range(arguments.files)]
    with tempfile.TemporaryDirectory(prefix="curlew-captures-") as directory_name:
        directory = Path(directory_name)
        call_in_child(write_inputs, directory, names, packet_counts)
        compare_commands("Output discarded", directory, names, "-")
        compare_commands("To a file, which only merge syncs", directory, names, "merged")
        call_in_child(check_output, directory / "merged", packet_counts)
    print(f"The merge kept all {sum(packet_counts):,} packets, in order and with their intervals.")


if __name__ == "__main__":
    main()
