"""Tests the evidence that a fleet audit takes from one host to another."""

from pathlib import Path
from typing import Any

import pytest
from history_files import SECOND_NS, Block, format_period
from test_fleet_period import make_blocks, run_audit, write_files

STEP_NS = 20_000_000


def make_step(before_ns: int, after_ns: int, **fields: Any) -> list[Block]:
    """Returns 200 s in which the served error changes at second 100."""
    return make_blocks(0, 100, served_error_ns=before_ns, liar_count=0, **fields) + make_blocks(
        100, 200, served_error_ns=after_ns, liar_count=0, **fields
    )


def find_contradicted(directory: Path, *histories: list[Block]) -> list[bool]:
    """Returns, for each host, whether its seconds 10 to 20 are contradicted."""
    hosts = [write_files(directory / str(index), blocks) for index, blocks in enumerate(histories)]
    reports = run_audit(*format_period(10, 20), *hosts)["hosts"]
    assert all(10 * SECOND_NS in (host["contradicted_ns"], host["proved_ns"]) for host in reports)
    return [host["contradicted_ns"] != 0 for host in reports]


@pytest.mark.parametrize("error_ns", [STEP_NS, -STEP_NS])
def test_step_counts_for_hosts_that_shared_its_servers_and_missed_it(
    tmp_path: Path, error_ns: int
) -> None:
    def make_reboot(**fields: Any) -> list[Block]:
        return make_blocks(0, 70, served_error_ns=error_ns, **fields) + make_blocks(
            130, 200, boot_id="next", **fields
        )

    assert find_contradicted(
        tmp_path,
        make_step(error_ns, 0),
        make_reboot(liar_count=0),
        make_blocks(0, 50, served_error_ns=error_ns, liar_count=0),
        make_reboot(liar_count=0, address="192.0.2.2:123"),
        make_reboot(liar_count=1),
    ) == [True, True, True, False, False]


@pytest.mark.parametrize("step_ns", [STEP_NS, -STEP_NS])
def test_step_that_another_host_did_not_see_is_not_the_servers(
    tmp_path: Path, step_ns: int
) -> None:
    stopped = make_blocks(0, 50, liar_count=0)
    contradicted = find_contradicted(tmp_path, make_step(0, step_ns), make_step(0, 0), stopped)
    # Only a step forward can be a freeze.
    assert contradicted == [step_ns < 0, False, False]


def test_host_that_saw_both_steps_keeps_its_earlier_answers(tmp_path: Path) -> None:
    stopped = make_step(0, STEP_NS)
    assert find_contradicted(
        tmp_path, stopped, make_step(0, STEP_NS) + make_blocks(200, 300, liar_count=0)
    ) == [True, False]


def test_host_with_other_servers_or_a_wide_bound_shows_no_freeze(tmp_path: Path) -> None:
    histories = [
        make_step(0, 1_000_000),
        make_step(0, 0, address="192.0.2.2:123"),
        make_step(0, 0, bound_ns=400_000),
    ]
    hosts = [write_files(tmp_path / str(index), blocks) for index, blocks in enumerate(histories)]
    reports = run_audit(*format_period(10, 20), *hosts)["hosts"]
    assert [host["contradicted_ns"] != 0 for host in reports] == [True, False, True]


def test_disproof_applies_to_the_same_declaration_on_other_hosts(tmp_path: Path) -> None:
    assert find_contradicted(
        tmp_path,
        make_blocks(0, 100, liar_count=0) + make_blocks(100, 200, liar_count=0, is_disproved=True),
        make_blocks(0, 50, liar_count=0),
        make_blocks(0, 50, liar_count=0, forward_delay_ns=95_000),
        make_blocks(0, 50, liar_count=0, address="192.0.2.2:123"),
        make_blocks(0, 50, liar_count=1),
    ) == [True, True, False, False, False]


def test_hosts_share_no_evidence_through_a_device_path(tmp_path: Path) -> None:
    device: dict[str, Any] = {"address": "/dev/ptp0"}
    disproof = make_blocks(0, 100, liar_count=0, **device) + make_blocks(
        100, 200, liar_count=0, is_disproved=True, **device
    )
    stopped = make_blocks(0, 50, liar_count=0, **device)
    contradicted = find_contradicted(tmp_path, make_step(STEP_NS, 0, **device), disproof, stopped)
    assert contradicted == [True, True, False]
