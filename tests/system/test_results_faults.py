"""A seeded sequence of store_faults.py, which describes longer runs."""

import json
import os
import sys
from pathlib import Path

import pytest
from namespaces import requires_mount_namespace
from programs import run_program


@requires_mount_namespace
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can fill a disk or cut a route")
def test_random_overlapping_faults_lose_and_hide_no_batch(tmp_path: Path) -> None:
    script, record_path = Path(__file__).with_name("store_faults.py"), tmp_path / "record.jsonl"
    result = run_program(sys.executable, "-B", script, "run", record_path, "--episodes", 4)
    assert result.returncode == 0, result.stdout + result.stderr

    # The checker must notice an acknowledged batch that no store has.
    planted_event = {"kind": "acknowledged", "time": 0, "batch": ["lost", "0", "0", "1"]}
    failed_read = {"kind": "read", "exit_code": 1, "is_repaired": True, "log": ""}
    lines = record_path.read_text().splitlines()
    lines[1:1] = map(json.dumps, (planted_event, failed_read))
    record_path.write_text("\n".join(lines))
    result = run_program(sys.executable, "-B", script, "check", record_path)
    assert result.returncode == 1
    for text in ("store 0 lacks", "a successful read has", "a read failed after a repair"):
        assert f"VIOLATION: {text}" in result.stdout
