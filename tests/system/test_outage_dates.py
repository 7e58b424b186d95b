"""Tests the dates that an audit assigns to a boot without an estimate."""

from pathlib import Path

import pytest
from history_files import SECOND_NS
from test_fleet_period import make_blocks, make_outage, run_audit, write_files


@pytest.mark.parametrize("served_error_s", [0, 900])
def test_correct_system_clock_dates_an_outage(tmp_path: Path, served_error_s: int) -> None:
    blocks = make_blocks(0, 100) + make_blocks(100, 200, served_error_ns=served_error_s * SECOND_NS)
    host = write_files(tmp_path / "host", blocks, make_outage(200, 300, 0))
    period = run_audit("--state-dir", write_files(tmp_path / "reference", make_blocks(240, 250)))
    report = run_audit("--state-dir", host, "--from", period["from"], "--to", period["to"])
    assert (report["unsynchronized_ns"], report["gap_ns"]) == (10 * SECOND_NS, 0)
