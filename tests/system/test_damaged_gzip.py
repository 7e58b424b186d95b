"""Tests that a damaged gzip input gives only events that were written."""

import gzip
import subprocess
from pathlib import Path

import pytest
from capture_files import encode_pcap, make_frame
from history_files import EPOCH_NS, SECOND_NS, Block, write_history
from programs import build_command
from test_merge import write_stamps, write_times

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
        contents = write_stamps(tmp_path / "original", EVENT_COUNT).read_bytes()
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
        elif damage == "bit_flip":
            assert len(rows) == first_row_count
        else:
            assert len(rows) > EVENT_COUNT * fraction


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-damaged-gzip-invents-events.md"
)
def test_changed_byte_of_a_truncated_member_gives_no_event(tmp_path: Path) -> None:
    compressed = gzip.compress(write_times(tmp_path / "a", 1, 2).read_bytes(), compresslevel=0)
    damaged = compressed.replace(b"1,1,1", b"1,1,3")[:-8]
    command = build_command("curlewctl", "merge", "-")
    result = subprocess.run(command, input=damaged, capture_output=True, check=False)
    assert b"1,1,3" not in result.stdout


@pytest.mark.parametrize(
    "run_size",
    [
        2**18,
        pytest.param(
            10**6,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bug-gzip-run-taken-for-hole.md"
            ),
        ),
    ],
)
def test_truncated_member_keeps_the_events_after_a_long_run(run_size: int) -> None:
    rows = [f"{index},{index},{index},{'x' * run_size}\n" for index in range(3)]
    compressed = gzip.compress("".join(["time_ns,earliest_ns,latest_ns,note\n", *rows]).encode())
    assert bytes(64) in compressed
    command = build_command("curlewctl", "merge", "-")
    result = subprocess.run(command, input=compressed[:-4], capture_output=True, check=False)
    assert (result.returncode, len(result.stdout.splitlines())) == (2, 4)
