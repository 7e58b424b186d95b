"""Tests `curlewctl merge` on a CSV file that ends inside its last field."""

from pathlib import Path

import pytest
from history_files import EPOCH_NS
from programs import run_program
from test_stamp_writer import merge_event_ids


@pytest.mark.parametrize("time_ns", [1000, EPOCH_NS])
@pytest.mark.parametrize("last_column", ["time_ns", "earliest_ns", "latest_ns"])
def test_omits_only_a_row_with_a_truncated_stamp(
    tmp_path: Path, last_column: str, time_ns: int
) -> None:
    stamp = {"time_ns": time_ns, "earliest_ns": time_ns - 100, "latest_ns": time_ns + 100}
    stamp[last_column] = stamp.pop(last_column)
    fields = ",".join(map(str, stamp.values()))
    text = f"event_id,{','.join(stamp)}\n1,{fields}\n2,{fields}"
    path = tmp_path / "feed.csv"
    for size in range(text.rindex(","), len(text) + 1):
        path.write_text(text[:size])
        expected = ([1, 2], True) if size == len(text) else ([1], False)
        assert merge_event_ids(path) == expected, text[:size]


@pytest.mark.parametrize(("suffix", "expected_flag"), [("", "1"), ("0", "0"), ("\n", "0")])
def test_row_truncated_before_its_uncertain_flag_is_uncertain(
    tmp_path: Path, suffix: str, expected_flag: str
) -> None:
    path = tmp_path / "feed.csv"
    path.write_text(f"time_ns,earliest_ns,latest_ns,uncertain\n1000,900,1100,{suffix}")
    result = run_program("curlewctl", "merge", path)
    assert result.stdout.endswith(f",{expected_flag}\n"), result.stderr
