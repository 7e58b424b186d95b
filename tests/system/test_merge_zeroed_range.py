"""curlewctl merge and restamp on a CSV file in which a lost write has left NUL bytes."""

from pathlib import Path

import pytest
from history_files import Block, write_history
from programs import run_program


@pytest.mark.parametrize("zeroed_size", [100, 400])
def test_merge_reports_rows_lost_to_a_zeroed_range_shorter_than_a_sector(
    tmp_path: Path, zeroed_size: int
) -> None:
    rows = [f"{time_ns},{time_ns},{time_ns},".ljust(99, "x") + "\n" for time_ns in range(100)]
    contents = bytearray("time_ns,earliest_ns,latest_ns,message\n" + "".join(rows), "ascii")
    # The range begins in one row's message and ends in a later row's.
    contents[4096 - zeroed_size : 4096] = bytes(zeroed_size)
    (tmp_path / "events.csv").write_bytes(contents)
    result = run_program("curlewctl", "merge", "events.csv", cwd=tmp_path)
    assert "rows may be missing" in result.stderr
    assert len(result.stdout.splitlines()) == contents.count(b"\n")


@pytest.mark.parametrize("command", [["merge"], ["restamp", "--state-dir=."]])
@pytest.mark.parametrize(("zeroed_size", "expected_warning_count"), [(4, 0), (5, 1), (511, 1)])
def test_warns_once_of_runs_that_can_hide_a_row(
    tmp_path: Path, command: list[str], zeroed_size: int, expected_warning_count: int
) -> None:
    write_history(tmp_path, Block(0, 100))
    field = "x" + "\0" * zeroed_size
    (tmp_path / "events.csv").write_text(
        "time_ns,earliest_ns,latest_ns,counter,message\n" + f"1,1,1,40000000000,{field}\n" * 3
    )
    result = run_program("curlewctl", *command, "events.csv", cwd=tmp_path)
    assert (result.returncode, result.stdout.count(field)) == (0, 3)
    assert result.stderr.count("rows may be missing") == expected_warning_count
    assert result.stderr.count("events.csv:2: ") == expected_warning_count
