"""Tests that a damaged compressed input gives only events that were written."""

import gzip
import random
import subprocess
from pathlib import Path

import pytest
from capture_files import encode_pcap, make_frame
from history_files import EPOCH_NS, SECOND_NS, Block, write_history
from programs import build_command
from record_stamp_files import encode_stamps
from test_merge import HEADER, write_times

EVENT_COUNT = 20_000
SECTOR_SIZE = 512
DAMAGE_FUNCTIONS = {
    "zero_tail": lambda tail: bytes(len(tail)),
    "short_zero_tail": lambda _: bytes(40),
    "hole": lambda tail: bytes(SECTOR_SIZE) + tail[SECTOR_SIZE:],
    "hole_and_truncation": lambda tail: bytes(SECTOR_SIZE) + tail[SECTOR_SIZE : 2 * SECTOR_SIZE],
    "bit_flip": lambda tail: bytes([tail[0] ^ 0x10]) + tail[1:],
}


@pytest.mark.parametrize("damage", DAMAGE_FUNCTIONS)
@pytest.mark.parametrize("argument", ["input", "-"])
@pytest.mark.parametrize("input_format", ["stamps", "csv", "capture"])
def test_output_is_a_prefix_of_the_written_events(
    tmp_path: Path, input_format: str, argument: str, damage: str
) -> None:
    arguments = ["merge"]
    if input_format == "stamps":
        contents = encode_stamps(range(1, EVENT_COUNT + 1))
    elif input_format == "csv":
        contents = write_times(tmp_path / "original", *range(EVENT_COUNT)).read_bytes()
    else:
        write_history(tmp_path, Block(0, 100))
        start_ns = EPOCH_NS + 20 * SECOND_NS
        frame = make_frame("order")
        contents = encode_pcap((start_ns + index * 1000, frame) for index in range(EVENT_COUNT))
        arguments = ["restamp", "--max-slew-ppm=10", "--state-dir=."]

    def read_rows(data: bytes) -> tuple[int, list[bytes]]:
        (tmp_path / "input").write_bytes(data)
        command = build_command("curlewctl", *arguments, argument)
        result = subprocess.run(command, input=data, capture_output=True, cwd=tmp_path, check=False)
        return result.returncode, result.stdout.splitlines()[1:]

    split_index = len(contents) // 4
    first, second = gzip.compress(contents[:split_index]), gzip.compress(contents[split_index:])
    exit_code, expected_rows = read_rows(first + second)
    assert (exit_code, len(expected_rows)) == (0, EVENT_COUNT)
    first_row_count = len(read_rows(first + second[:1])[1])
    assert first_row_count > EVENT_COUNT // 5
    for fraction in (0.2, 0.4, 0.6, 0.8):
        offset = int(len(second) * fraction)
        damaged = first + second[:offset] + DAMAGE_FUNCTIONS[damage](second[offset:])
        exit_code, rows = read_rows(damaged)
        assert rows == expected_rows[: len(rows)]
        if exit_code == 0:
            # A changed distance can refer to equal bytes.
            assert (gzip.decompress(damaged), len(rows)) == (contents, EVENT_COUNT)
        else:
            assert len(rows) == first_row_count


def test_changed_byte_of_a_truncated_member_gives_no_event(tmp_path: Path) -> None:
    compressed = gzip.compress(write_times(tmp_path / "a", 1, 2).read_bytes(), compresslevel=0)
    damaged = compressed.replace(b"1,1,1", b"1,1,3")[:-8]
    command = build_command("curlewctl", "merge", "-")
    result = subprocess.run(command, input=damaged, capture_output=True, check=False)
    assert b"1,1,3" not in result.stdout


@pytest.mark.parametrize("run_size", [2**18, 10**6])
def test_salvage_keeps_the_events_after_a_long_run(run_size: int) -> None:
    rows = [f"{index},{index},{index},{'x' * run_size}\n" for index in range(3)]
    compressed = gzip.compress("".join(["time_ns,earliest_ns,latest_ns,note\n", *rows]).encode())
    assert bytes(64) in compressed
    command = build_command("curlewctl", "merge", "--salvage", "-")
    result = subprocess.run(command, input=compressed[:-4], capture_output=True, check=False)
    assert (result.returncode, len(result.stdout.splitlines())) == (2, 4)


PROGRAMS = ["gzip", "zstd", "lz4", "xz", "bzip2"]


def compress_bytes(program: str, contents: bytes) -> bytes:
    return subprocess.check_output([f"/usr/bin/{program}", "-c"], input=contents)


def merge_bytes(contents: bytes, *options: str) -> "subprocess.CompletedProcess[bytes]":
    command = build_command("curlewctl", "merge", "--no-header", *options, "-")
    return subprocess.run(command, input=contents, capture_output=True, check=False)


@pytest.mark.parametrize("program", PROGRAMS)
def test_each_member_counts_whole_or_not_at_all(program: str) -> None:
    rows = [b"%d,%d,%d" % (time_ns, time_ns, time_ns) for time_ns in range(3000)]
    expected_rows = [row + b",-,0" for row in rows]
    first = compress_bytes(program, HEADER.encode() + b"\n".join(rows[:1000]) + b"\n")
    second = compress_bytes(program, b"\n".join(rows[1000:]) + b"\n")
    for padding_size in (0, 1, 100_000):
        result = merge_bytes(first + second + bytes(padding_size))
        assert (result.returncode, result.stdout.split()) == (0, expected_rows), result.stderr
    generator = random.Random(38)
    for _ in range(20):
        offset = generator.randrange(20, len(second) - 30)
        damage = generator.choice([*DAMAGE_FUNCTIONS.values(), lambda _: b""])
        damaged = first + second[:offset] + damage(second[offset:])
        result = merge_bytes(damaged)
        if result.returncode == 0:
            assert result.stdout.split() == expected_rows
            continue
        assert (result.returncode, result.stdout.split()) == (2, expected_rows[:1000])
        assert f"-: {program}: ".encode() in result.stderr
        assert f"from byte {len(first)} on".encode() in result.stderr
        salvaged = merge_bytes(damaged, "--salvage")
        certain_rows = {row for row in salvaged.stdout.split(b"\n") if row.endswith(b",0")}
        assert (salvaged.returncode, certain_rows - set(expected_rows[:1000])) == (2, set())


@pytest.mark.parametrize("program", PROGRAMS)
@pytest.mark.parametrize("command", ["merge", "restamp"])
def test_compressed_capture_reads_like_the_original(
    tmp_path: Path, command: str, program: str
) -> None:
    write_history(tmp_path, Block(0, 100))
    start_ns = EPOCH_NS + 20 * SECOND_NS
    contents = encode_pcap((start_ns + index * 1000, make_frame("")) for index in range(5000))
    arguments = build_command("curlewctl", command, "--max-slew-ppm=10", "--state-dir=.", "-")
    original, decoded = (
        subprocess.check_output(arguments, input=data, cwd=tmp_path)
        for data in (contents, compress_bytes(program, contents))
    )
    assert (decoded, decoded.count(b"\n")) == (original, 5001)


def test_names_an_unsupported_compression() -> None:
    result = merge_bytes(b"PK\3\4" + bytes(30))
    assert (result.returncode, b"zip compression is not supported" in result.stderr) == (2, True)
