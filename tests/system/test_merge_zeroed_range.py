"""curlewctl merge on a CSV file in which a lost write has left NUL bytes."""

from pathlib import Path

import pytest
from programs import run_program


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-zeroed-csv-block-drops-rows.md"
)
def test_merge_reports_rows_lost_to_a_zeroed_range_shorter_than_a_sector(tmp_path: Path) -> None:
    zeroed_size = 400
    rows = [f"{time_ns},{time_ns},{time_ns},".ljust(99, "x") + "\n" for time_ns in range(100)]
    contents = bytearray("time_ns,earliest_ns,latest_ns,message\n" + "".join(rows), "ascii")
    # The range begins in one row's message and ends in a later row's.
    contents[4096 - zeroed_size : 4096] = bytes(zeroed_size)
    (tmp_path / "events.csv").write_bytes(contents)
    result = run_program("curlewctl", "merge", "events.csv", cwd=tmp_path)
    assert result.returncode != 0 or "warning" in result.stderr
