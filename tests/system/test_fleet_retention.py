"""Tests a fleet audit after the size limit of 0.5.0 has deleted history files."""

import json
from pathlib import Path

import pytest
from history_files import Block, format_period, write_history
from programs import run_program


def write_short_history(
    state_directory: Path, first_number: int, file_count: int, **fields: str
) -> Path:
    """Writes files of 10 s each that end at second 200, and returns `state_directory`."""
    history_directory = state_directory / "history"
    history_directory.mkdir(parents=True)
    for index in range(file_count):
        begin_second = 200 - 10 * (file_count - index)
        block = Block(
            begin_second, begin_second + 10, machine_id="bb", host_name="capture-2", **fields
        )
        path = history_directory / f"{first_number + index:010}.history"
        path.write_bytes(block.encode_block())
    if first_number > 1:
        (history_directory / f"{first_number:010}.oldest").touch()
    return state_directory


@pytest.mark.parametrize(
    ("first_number", "deleted_count"),
    [(5, 0), (1, 0), (5, 15), (1, 4), (5, 1)],
    ids=["expired", "new_host", "lost_history", "deleted", "expired_and_deleted"],
)
def test_missing_files_fail_any_period_that_needs_them(
    tmp_path: Path, first_number: int, deleted_count: int
) -> None:
    complete_host = write_history(tmp_path / "complete", Block(0, 200))
    short_host = write_short_history(tmp_path / "short", first_number, 16)
    for path in sorted(short_host.glob("history/*.history"))[:deleted_count]:
        path.unlink()
    first_second = 40 + 10 * deleted_count
    for begin_second, expected_exit_code in ((first_second, 0), (first_second - 1, 3)):
        options = ("--fail-on-violation", *format_period(begin_second, 200))
        result = run_program("curlewctl", "audit", *options, complete_host, short_host)
        assert result.returncode == expected_exit_code, result.stdout


def test_deleted_files_hide_no_violation_of_another_host(tmp_path: Path) -> None:
    failed_host = write_history(tmp_path / "failed", Block(0, 20, 500_000), Block(20, 200))
    short_host = write_short_history(tmp_path / "short", 5, 16)
    result = run_program("curlewctl", "audit", "--json", failed_host, short_host)
    report = json.loads(result.stdout)
    failed, short = report["hosts"]
    assert failed["above_tolerance_ns"] == 20e9
    assert short["proved_ns"] == short["duration_ns"] == short["days"][0]["duration_ns"] == 160e9
    assert report["failed_host_count"] == report["days"][0]["failed_host_count"] == 1


def test_copy_with_fewer_files_is_no_second_host(tmp_path: Path) -> None:
    original = write_short_history(tmp_path / "original", 5, 16)
    copy = write_short_history(tmp_path / "copy", 8, 13)
    for begin_second in (40, 70):
        options = ("--fail-on-violation", *format_period(begin_second, 200))
        assert run_program("curlewctl", "audit", *options, original, copy).returncode == 3


@pytest.mark.parametrize("first_number", [1, 5])
def test_clones_of_one_machine_are_no_copies(tmp_path: Path, first_number: int) -> None:
    first = write_short_history(tmp_path / "first", first_number, 18, boot_id="first")
    second = write_short_history(tmp_path / "second", 9, 16, boot_id="second")
    arguments = ("audit", "--fail-on-violation", "--json", *format_period(70, 200), first, second)
    assert run_program("curlewctl", *arguments).returncode == 0
    copy = write_short_history(tmp_path / "copy", 12, 13, boot_id="second")
    assert json.loads(run_program("curlewctl", *arguments, copy).stdout)["failed_host_count"] == 1
