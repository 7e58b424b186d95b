"""Audits a backup together with the state directory of the running daemon."""

import json
from pathlib import Path

import pytest
from history_files import SECOND_NS, Block, format_period, write_history
from programs import run_program


@pytest.mark.parametrize(
    ("backup_number", "system_error_s", "later_blocks"),
    [
        (1, 0, []),
        (3, 0, []),
        (3, 3600, [Block(300, 310)]),
        (3, 3600, [Block(5000, 5010), Block(5100, 5110, boot_id="next")]),
        (3, 3600, []),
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


@pytest.mark.parametrize("names", [("live", "backup"), ("backup", "live")])
def test_directories_of_one_host_are_audited_together(
    tmp_path: Path, names: tuple[str, str]
) -> None:
    write_history(tmp_path / "backup", Block(0, 50), Block(50, 100))
    write_history(tmp_path / "live", Block(50, 100), Block(100, 200))
    other_host = write_history(tmp_path / "other", Block(0, 200, machine_id="bb"))
    first, second = (tmp_path / name for name in names)
    command = ("curlewctl", "audit", "--json", "--fail-on-violation", *format_period(0, 200))
    assert run_program(*command, "--state-dir", first, "--state-dir", second).returncode == 0
    result = run_program(*command, "--join-machines", first, other_host, second)
    assert (result.returncode, json.loads(result.stdout)["host_count"]) == (0, 2)
    result = run_program(*command, first, other_host, second)
    assert (result.returncode, "--join-machines" in result.stdout) == (3, True)


@pytest.mark.parametrize("clone_name", ["a-clone", "z-clone"])
def test_clone_with_a_copy_of_the_history_is_not_joined(tmp_path: Path, clone_name: str) -> None:
    image = [Block(0, 20), Block(20, 40)]
    stopped = write_history(tmp_path / "original", *image, Block(40, 60), Block(60, 80))
    clone_blocks = [Block(second, second + 20, boot_id="other") for second in range(45, 200, 20)]
    clone = write_history(tmp_path / clone_name, *image, *clone_blocks)
    options = ("--join-machines", "--fail-on-violation", *format_period(100, 150))
    result = run_program("curlewctl", "audit", *options, stopped, clone)
    assert (result.returncode, "ran at the same time" in result.stderr) == (2, True)


@pytest.mark.parametrize("backup_name", ["a-backup", "z-backup"])
def test_backup_of_boots_that_overlap_after_a_step_back_is_joined(
    tmp_path: Path, backup_name: str
) -> None:
    blocks = [Block(second, second + 20) for second in range(0, 100, 20)]
    blocks += [Block(second, second + 20, boot_id="next") for second in range(45, 200, 20)]
    live = write_history(tmp_path / "live", *blocks)
    backup = write_history(tmp_path / backup_name, *blocks[:6])
    options = ("--join-machines", "--fail-on-violation", *format_period(150, 190))
    assert run_program("curlewctl", "audit", *options, live, backup).returncode == 0


@pytest.mark.parametrize("second_boot_id", ["boot", "other"])
def test_clones_that_ran_at_once_are_not_joined(tmp_path: Path, second_boot_id: str) -> None:
    stopped = write_history(tmp_path / "stopped", Block(0, 20), Block(20, 40))
    running = write_history(
        tmp_path / "running",
        *(Block(second, second + 20, boot_id=second_boot_id) for second in range(5, 200, 20)),
    )
    healthy = write_history(tmp_path / "healthy", Block(0, 200, machine_id="bb"))
    options = ("--join-machines", "--fail-on-violation", *format_period(100, 150))
    result = run_program("curlewctl", "audit", *options, stopped, running, healthy)
    assert (result.returncode, "ran at the same time" in result.stdout) == (3, True)
