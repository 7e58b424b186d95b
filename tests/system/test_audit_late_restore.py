"""Audits a backup from before a step back of the servers, restored in the same boot."""

import json
from pathlib import Path

import pytest
from history_files import SECOND_NS, Block
from programs import run_program

KNOWN_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-late-restore-after-step-back.md"
)


@pytest.mark.parametrize(
    ("backup_number", "system_error_s", "later_blocks"),
    [
        (1, 0, []),
        (3, 0, []),
        (3, 3600, [Block(300, 310)]),
        (3, 3600, [Block(5000, 5010), Block(5100, 5110, boot_id="next")]),
        pytest.param(3, 3600, [], marks=KNOWN_FAILURE),
    ],
)
def test_backup_from_before_a_step_back_is_contradicted(
    tmp_path: Path, backup_number: int, system_error_s: int, later_blocks: list[Block]
) -> None:
    backup = Block(
        10, 200, served_error_ns=3600 * SECOND_NS, system_error_ns=system_error_s * SECOND_NS
    )
    blocks = {backup_number: backup, 2: Block(210, 300), **dict(enumerate(later_blocks, 4))}
    (tmp_path / "history").mkdir()
    for number, block in blocks.items():
        (tmp_path / f"history/{number:010}.history").write_bytes(block.encode_block())
    period = ("--from=2027-01-15T09:00:20Z", "--to=2027-01-15T09:00:40Z")
    result = run_program("curlewctl", "audit", "--state-dir", tmp_path, "--json", *period)
    assert json.loads(result.stdout)["contradicted_ns"] == 20 * SECOND_NS
