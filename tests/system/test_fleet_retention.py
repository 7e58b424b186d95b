"""Tests the default period of a fleet audit after the size limit has deleted history files."""

from pathlib import Path

import pytest
from history_files import Block, write_history
from programs import run_program


@pytest.mark.parametrize(
    ("first_number", "file_count", "expected_exit_code"),
    [(5, 16, 0), (1, 16, 3), (5, 1, 3)],
    ids=["expired", "new_host", "lost_history"],
)
def test_only_expired_history_shortens_the_period(
    tmp_path: Path, first_number: int, file_count: int, expected_exit_code: int
) -> None:
    complete_host = write_history(tmp_path / "complete", Block(0, 200))
    history_directory = tmp_path / "short/history"
    history_directory.mkdir(parents=True)
    for index in range(file_count):
        begin_second = 200 - 10 * (file_count - index)
        block = Block(begin_second, begin_second + 10, machine_id="bb", host_name="capture-2")
        path = history_directory / f"{first_number + index:010}.history"
        path.write_bytes(block.encode_block())
    result = run_program(
        "curlewctl", "audit", "--fail-on-violation", complete_host, history_directory.parent
    )
    assert result.returncode == expected_exit_code, result.stdout
