"""Tests evidence across a change of the machine ID or of the counter."""

import json
from pathlib import Path

import pytest
from history_files import EPOCH_NS, SECOND_NS, Block, write_history
from open_bug import expect_open_bug
from programs import run_program

STEP_NS = 20_000_000


def get_contradicted_ns(state_directory: Path, *options: str) -> int:
    """Audits the seconds 10 to 20."""
    period = ("--from=2027-01-15T08:00:10Z", "--to=2027-01-15T08:00:20Z")
    result = run_program("curlewctl", "audit", "--json", state_directory, *period, *options)
    return int(json.loads(result.stdout)["contradicted_ns"])


@pytest.mark.parametrize(
    ("has_host_name_ids", "new_boot_id", "is_contradicted"),
    [(True, "boot", True), (False, "boot", True), (True, "next", True), (False, "next", False)],
)
def test_step_back_under_another_machine_id(
    tmp_path: Path, has_host_name_ids: bool, new_boot_id: str, is_contradicted: bool
) -> None:
    old_id, new_id = ("old", "new") if has_host_name_ids else ("a" * 32, "b" * 32)
    write_history(
        tmp_path,
        *(
            Block(begin, end, machine_id=old_id, host_name="old", served_error_ns=5 * SECOND_NS)
            for begin, end in ((0, 99), (99, 100))
        ),
        Block(100, 200, machine_id=new_id, host_name="new", boot_id=new_boot_id),
    )
    assert get_contradicted_ns(tmp_path, "--machine-id", old_id) == is_contradicted * 10 * SECOND_NS
    for text in (f"counter\n{10 * SECOND_NS}\n", f"system_time_ns\n{EPOCH_NS + 10 * SECOND_NS}\n"):
        arguments = ("--state-dir", tmp_path, "--boot-id=boot", "-")
        result = run_program("curlewctl", "restamp", *arguments, input=text)
        assert (result.returncode, "unknown" in result.stdout) == (is_contradicted, is_contradicted)


@pytest.mark.parametrize("served_error_ns", [0, STEP_NS])
@pytest.mark.parametrize(
    ("downtime_s", "system_step_s", "namespace_offset_s"),
    [(5, 0, 0), (5, 50, 0), (0, -50, 0), (0, 0, -50)],
)
def test_only_a_step_of_the_servers_contradicts_across_a_counter_change(
    tmp_path: Path,
    served_error_ns: int,
    downtime_s: int,
    system_step_s: int,
    namespace_offset_s: int,
) -> None:
    write_history(
        tmp_path,
        Block(0, 100, served_error_ns=served_error_ns),
        Block(
            100 + downtime_s,
            200,
            counter_name="monotonic_raw",
            system_error_ns=system_step_s * SECOND_NS,
            monotonic_offset_ns=namespace_offset_s * SECOND_NS,
        ),
    )
    assert get_contradicted_ns(tmp_path) == (10 * SECOND_NS if served_error_ns else 0)


@pytest.mark.parametrize("error_ns", [STEP_NS, -STEP_NS, 5 * SECOND_NS])
@pytest.mark.parametrize("is_followed", [False, True])
def test_step_across_a_counter_change_counts_although_the_system_clock_follows_it(
    tmp_path: Path, error_ns: int, is_followed: bool
) -> None:
    """A suspend or another time namespace has the records of a followed step, and is no excuse."""
    write_history(
        tmp_path,
        Block(0, 30, served_error_ns=error_ns, system_error_ns=error_ns * is_followed),
        Block(40, 200, counter_name="monotonic_raw"),
    )
    assert get_contradicted_ns(tmp_path) == 10 * SECOND_NS


@pytest.mark.parametrize(
    "monotonic_offset_ns", [-STEP_NS, 50 * SECOND_NS], ids=["suspend", "namespace"]
)
def test_suspend_or_namespace_across_a_counter_change_is_no_step(
    tmp_path: Path, monotonic_offset_ns: int
) -> None:
    later_block = Block(
        35, 99, counter_name="monotonic_raw", monotonic_offset_ns=monotonic_offset_ns
    )
    contradicted_ns = get_contradicted_ns(write_history(tmp_path, Block(0, 30), later_block))
    expect_open_bug(
        contradicted_ns,
        is_correct=contradicted_ns == 0,
        has_symptom=contradicted_ns == 10 * SECOND_NS,
        journal_file="journal/bug-audit-misses-step-at-counter-change.md",
    )
