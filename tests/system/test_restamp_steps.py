"""Tests `restamp` and `merge` on packets from a moment in which the system clock was stepped."""

import csv
import gzip
import os
import subprocess
from pathlib import Path

import pytest
from capture_files import encode_pcap, make_frame
from history_files import EPOCH_NS, SECOND_NS, Block, write_history
from programs import build_command, run_program

# In each, the history cannot exclude a step at 100 s.
HISTORIES = {
    "small_step": [Block(0, 100), Block(100, 200, is_step_reported=True, system_error_ns=10_000)],
    "downtime": [Block(0, 100), Block(110, 200)],
    "stopped": [Block(0, 100)],
}


def find_converted(directory: Path, command: str, seconds: list[float]) -> list[bool]:
    """Returns, for each packet of a capture with these system times, whether it gets a time."""
    packets = [(EPOCH_NS + int(second * SECOND_NS), make_frame("order")) for second in seconds]
    (directory / "feed.pcap").write_bytes(encode_pcap(packets))
    options = ["--state-dir=."] if command == "restamp" else []
    result = run_program(
        "curlewctl", command, "--max-slew-ppm=10", *options, "feed.pcap", cwd=directory
    )
    rows = csv.DictReader(result.stdout.splitlines())
    number_column = "packet" if command == "restamp" else "event_id"
    converted = {int(row[number_column]): row["earliest_ns"] != "" for row in rows}
    return [converted[index + 1] for index in range(len(seconds))]


@pytest.mark.parametrize("command", ["restamp", "merge"])
@pytest.mark.parametrize("history", HISTORIES)
def test_packets_after_an_unsampled_step_back_are_unknown(
    tmp_path: Path, command: str, history: str
) -> None:
    write_history(tmp_path, *HISTORIES[history])
    converted = find_converted(tmp_path, command, [20, 98.5, 40, 41, 150])
    assert converted == [True, True, False, False, history != "stopped"]


@pytest.mark.parametrize("command", ["restamp", "merge"])
@pytest.mark.parametrize("history", ["small_step", "downtime"])
def test_packets_from_an_unsampled_step_forward_are_unknown(
    tmp_path: Path, command: str, history: str
) -> None:
    write_history(tmp_path, *HISTORIES[history])
    converted = find_converted(tmp_path, command, [20, 150, 150.5, 112, 160])
    assert converted == [True, False, False, True, True]


@pytest.mark.parametrize("is_compressed", [False, True])
def test_merge_finds_a_step_forward_in_a_long_pipe(tmp_path: Path, is_compressed: bool) -> None:
    write_history(tmp_path, *HISTORIES["downtime"])
    times_ns = [
        EPOCH_NS + second * SECOND_NS + index * 1000
        for second in (20, 150, 112)
        for index in range(40_000)
    ]
    contents = encode_pcap((time_ns, make_frame("order")) for time_ns in times_ns)
    contents = gzip.compress(contents, compresslevel=0) if is_compressed else contents
    command = build_command("curlewctl", "merge", "--max-slew-ppm=10", "--state-dir", tmp_path, "-")
    result = subprocess.run(command, input=contents, capture_output=True, check=True)
    rows = list(csv.DictReader(result.stdout.decode().splitlines()))
    assert [int(row["event_id"]) for row in rows] == list(range(1, 120_001))
    assert [row["time_ns"] == "" for row in rows] == [
        index // 40_000 == 1 for index in range(120_000)
    ]
    environment = {**os.environ, "TMPDIR": str(tmp_path / "absent")}
    result = subprocess.run(
        command, input=contents, capture_output=True, env=environment, check=False
    )
    assert (result.returncode, result.stdout) == (1, b"")
    assert b"cannot create the temporary file" in result.stderr


def test_disorder_that_no_step_can_explain_is_converted(tmp_path: Path) -> None:
    write_history(tmp_path, Block(0, 100), Block(100, 200))
    assert find_converted(tmp_path, "restamp", [20, 98.5, 40, 41]) == [True] * 4


def test_packets_after_a_sampled_step_back_are_converted(tmp_path: Path) -> None:
    write_history(tmp_path, Block(0, 100, system_error_ns=1000 * SECOND_NS), Block(100, 200))
    assert find_converted(tmp_path, "restamp", [1050, 150, 151]) == [True] * 3


@pytest.mark.parametrize("command", ["restamp", "merge"])
@pytest.mark.parametrize(
    ("later_block", "is_converted"),
    [
        pytest.param(Block(100, 200, is_step_reported=True), False, id="undone"),
        pytest.param(
            Block(100, 200, is_step_reported=True, has_several_steps=True, system_error_ns=10_000),
            False,
            id="nearly_undone",
        ),
        pytest.param(
            Block(100, 200, is_step_reported=True, system_error_ns=10_000), True, id="one_step"
        ),
        pytest.param(Block(110, 200, is_step_reported=True), False, id="undone_in_restart"),
        pytest.param(
            Block(110, 200, is_step_reported=True, system_error_ns=10**12),
            True,
            id="one_step_in_restart",
        ),
        pytest.param(
            Block(110, 200, is_step_reported=True, has_several_steps=True, system_error_ns=10**12),
            False,
            id="two_steps_in_restart",
        ),
        pytest.param(Block(110, 200), True, id="stop"),
        pytest.param(Block(110, 200, system_error_ns=-10_000), False, id="nearly_undone_in_stop"),
        pytest.param(Block(110, 200, system_error_ns=10**12), False, id="uncounted_steps_in_stop"),
        pytest.param(Block(110, 200, monotonic_offset_ns=10**12), True, id="later_namespace"),
        pytest.param(Block(110, 200, monotonic_offset_ns=-(10**10)), True, id="earlier_namespace"),
        pytest.param(Block(110, 200, system_error_ns=10**9, boot_id="next"), True, id="reboot"),
    ],
)
def test_first_packet_converts_only_if_every_step_was_measured(
    tmp_path: Path, command: str, later_block: Block, is_converted: bool
) -> None:
    write_history(tmp_path, Block(0, 100), later_block)
    # The packet may have arrived between the two blocks' samples, while the clock was behind.
    assert find_converted(tmp_path, command, [40]) == [is_converted]


def test_block_that_a_later_daemon_repeats_reports_no_step(tmp_path: Path) -> None:
    blocks = [Block(0, 100), Block(100, 101), Block(100, 101, host_name="new"), Block(101, 200)]
    write_history(tmp_path, *blocks)
    assert find_converted(tmp_path, "restamp", [40, 150]) == [True, True]


@pytest.mark.parametrize("command", ["restamp", "merge"])
def test_exactly_undone_step_in_a_stop_shows_only_in_the_order_of_a_capture(
    tmp_path: Path, command: str
) -> None:
    """The documented limit: the first packet may be from 100 s, with the clock 60 s behind."""
    write_history(tmp_path, *HISTORIES["downtime"])
    assert find_converted(tmp_path, command, [40, 150]) == [True, True]
    assert find_converted(tmp_path, command, [41, 40, 150]) == [True, False, True]


@pytest.mark.parametrize(
    ("last_line", "expected_row_count", "expected_exit_code"),
    [("50000000000", 2, 0), ("5000000000", 1, 1), ("5000000000\n", 2, 0)],
)
def test_only_a_truncated_last_value_is_skipped(
    tmp_path: Path, last_line: str, expected_row_count: int, expected_exit_code: int
) -> None:
    write_history(tmp_path, Block(0, 100))
    text = f"counter\n40000000000\n{last_line}"
    result = run_program("curlewctl", "restamp", "--state-dir", tmp_path, "-", input=text)
    assert len(result.stdout.splitlines()) - 1 == expected_row_count
    assert result.returncode == expected_exit_code
    assert ("<stdin>:3: counter: skipped" in result.stderr) == (expected_exit_code == 1)
