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
    assert (result.returncode, "rows may be missing" in result.stderr) == (2, True)
    intact_count = contents[: 4096 - zeroed_size].count(b"\n") - 1
    assert [row[-1] for row in result.stdout.splitlines()[1:]] == ["0"] * intact_count
    result = run_program("curlewctl", "merge", "--salvage", "events.csv", cwd=tmp_path)
    assert (result.returncode, "rows may be missing" in result.stderr) == (2, True)
    salvaged_count = contents.count(b"\n") - 1 - intact_count
    flags = [row[-1] for row in result.stdout.splitlines()[1:]]
    assert flags == ["0"] * intact_count + ["1"] * salvaged_count


@pytest.mark.parametrize("command", [["merge"], ["restamp", "--state-dir=."]])
@pytest.mark.parametrize(("zeroed_size", "expected"), [(4, (0, 3)), (5, (2, 0)), (511, (2, 0))])
def test_refuses_runs_that_can_hide_a_row(
    tmp_path: Path, command: list[str], zeroed_size: int, expected: tuple[int, int]
) -> None:
    write_history(tmp_path, Block(0, 100))
    field = "x" + "\0" * zeroed_size
    (tmp_path / "events.csv").write_text(
        "time_ns,earliest_ns,latest_ns,counter,message\n" + f"1,1,1,40000000000,{field}\n" * 3
    )
    result = run_program("curlewctl", *command, "events.csv", cwd=tmp_path)
    assert (result.returncode, result.stdout.count(field)) == expected
    assert ("events.csv:2: the row has a run of NUL" in result.stderr) == (result.returncode == 2)
