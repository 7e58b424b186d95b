"""The independent check passes on the product, and fails on violations and on missing evidence."""

import json
import os
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from programs import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_program

# Indexes into a window of a .reads file, and into one of its answers.
ANSWER_COUNT, COMPENSATED_COUNT, FIRST_ANSWER = 3, 5, 6
AFTER, EARLIEST, LATEST, RATE, IS_PROVED = 1, 4, 5, 7, 9
HOST = "local.liars-edge"


def run_check(*arguments: object) -> subprocess.CompletedProcess[str]:
    environment = os.environ | {"CURLEW_BUILD_DIRECTORY": str(BUILD_DIRECTORY)}
    return run_program(SOURCE_DIRECTORY / "scripts/check-promises.sh", *arguments, env=environment)


def edit_lines(directory: Path, pattern: str, edit: Callable[[Any], object]) -> None:
    for path in directory.glob(pattern):
        values = [json.loads(line) for line in path.read_text().splitlines()]
        for value in values:
            edit(value)
        path.write_text("".join(json.dumps(value) + "\n" for value in values))


def assert_check_fails(directory: Path, expected_text: str) -> None:
    result = run_check("check", directory)
    assert result.returncode == 1, result.stdout + result.stderr
    assert expected_text in result.stdout, result.stdout + result.stderr


@pytest.fixture(scope="module")
def short_record(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("record")
    result = run_check("short", "--seed", 1, "--record-dir", directory)
    assert result.returncode == 0, result.stdout + result.stderr
    return directory


@pytest.fixture
def record(short_record: Path, tmp_path: Path) -> Path:
    return shutil.copytree(short_record, tmp_path / "record")


def test_short_form_exercises_and_keeps_all_promises(record: Path) -> None:
    result = run_check("check", record)
    assert result.returncode == 0
    assert result.stdout.count(": held\n") == 5


def test_planted_violation_of_each_promise_is_caught() -> None:
    result = run_check("planted", "--seed", 1)
    assert result.returncode == 0, result.stdout + result.stderr
    for promise in ("bound", "liars", "monotonic", "calibration", "results"):
        assert f"{promise}: caught" in result.stdout


def test_empty_record_exercises_no_promise(tmp_path: Path) -> None:
    result = run_check("check", tmp_path)
    assert result.returncode == 1
    assert result.stdout.count(": not exercised\n") == 5


def test_host_without_answers_fails(record: Path) -> None:
    for path in record.glob(f"{HOST}.*.reads"):
        path.write_text("[1,2,100000,0,0,0]\n")
    assert_check_fails(record, f"MISSING 1000 answers on {HOST}")


@pytest.mark.parametrize(("field_index", "rule"), [(LATEST, "limit"), (RATE, "rate")])
def test_oversized_bound_or_wrong_rate_fails(record: Path, field_index: int, rule: str) -> None:
    def increase_field(window: list[Any]) -> None:
        for answer in window[FIRST_ANSWER:]:
            answer[field_index] += 1_000_000

    edit_lines(record, f"{HOST}.*.reads", increase_field)
    assert_check_fails(record, f"VIOLATION of {rule} on {HOST}")


@pytest.mark.parametrize("is_proved", [False, True])
def test_only_a_flagged_answer_may_miss_beside_flagged_ones(record: Path, is_proved: bool) -> None:
    edited_windows: list[list[Any]] = []

    def edit_one_window(window: list[Any]) -> None:
        if window[FIRST_ANSWER:] and not edited_windows:
            edited_windows.append(window)
            window[ANSWER_COUNT] = window[COMPENSATED_COUNT] = 1
            answer = window[FIRST_ANSWER]
            answer[EARLIEST], answer[IS_PROVED] = answer[AFTER] + 1, is_proved

    edit_lines(record, f"{HOST}.*.reads", edit_one_window)
    assert (f"VIOLATION of coverage on {HOST}" in run_check("check", record).stdout) == is_proved


def test_lost_event_moved_event_and_absent_claims_are_reported(record: Path) -> None:
    changes = {HOST: {"confirmed_count": 10**6}, "local.liars-sine": {"changed_count": 1}}

    def change_merge(event: dict[str, Any]) -> None:
        if event["kind"] == "merge":
            event.update(changes.get(event["subject"], {}))

    edit_lines(record, "*.events", change_merge)
    for path in record.glob("*.claims"):
        path.unlink()
    result = run_check("check", record)
    assert result.returncode == 1
    assert "MISSING claims of the rule commit_wait" in result.stdout
    for host in changes:
        assert f"VIOLATION of merged_event on {host}" in result.stdout


def test_rules_without_a_live_plant_catch_an_edited_record(record: Path) -> None:
    def edit_window(window: list[Any]) -> None:
        window[COMPENSATED_COUNT] = 1
        for answer in window[FIRST_ANSWER:]:
            answer[EARLIEST] -= 5_000_000

    def edit_event(event: dict[str, Any]) -> None:
        if event["kind"] == "role_start":
            event["role"] = "full"
        elif event["kind"] == "bench_exit":
            event["exit_code"] = 2
        elif event["kind"] == "replay":
            event["widths_ns"] = [[time_ns, 2000, 1000] for time_ns, *_ in event["widths_ns"]]

    edit_lines(record, f"{HOST}.*.reads", edit_window)
    edit_lines(record, "*.events", edit_event)
    overload = {
        **{"time_ns": 0, "kind": "overload", "subject": HOST, "duration_s": 40},
        **{"service_time_s": 2, "overloaded_request_counts": [10]},
        **{"poll_interval_s": 1, "other_request_counts": [10]},
    }
    (record / "overload.events").write_text(json.dumps(overload) + "\n")
    output = run_check("check", record).stdout
    rules = ("audit_served", "proved_by_default", "honest_width", "replayed_width", "exit_code")
    for rule in (*rules, "shedding_isolation"):
        assert f"VIOLATION of {rule} on" in output
    assert output.count("MISSING the pairs") == 3


def test_partial_run_that_shows_as_passed_fails(record: Path) -> None:
    def pass_all_runs(event: dict[str, Any]) -> None:
        if event["kind"] == "read_back":
            event["verdicts"] = dict.fromkeys(event["verdicts"], "passed")

    edit_lines(record, "*.events", pass_all_runs)
    assert_check_fails(record, "VIOLATION of complete_run")


@pytest.mark.parametrize(("offset_ns", "expected"), [(0, "held"), (5_000_000, "broken")])
def test_remote_hosts_are_judged_by_the_clock_of_the_servers(
    record: Path, offset_ns: int, expected: str
) -> None:
    times_ns = []

    def make_remote(event: dict[str, Any]) -> None:
        event["is_remote"] = True
        times_ns.append(event["time_ns"])

    edit_lines(record, "*.events", make_remote)
    assert_check_fails(record, "MISSING consistent ground truth")

    with (record / "offsets.events").open("w") as file:
        for time_ns in times_ns:
            event = {"time_ns": time_ns, "kind": "clock_offset", "subject": "local"}
            limits = {"min_ns": offset_ns - 20_000, "max_ns": offset_ns + 20_000}
            print(json.dumps(event | limits | {"local_ns": time_ns}), file=file)
    assert f"Promise 1, bound: {expected}\n" in run_check("check", record).stdout


def test_malformed_record_is_named_with_its_line(tmp_path: Path) -> None:
    (tmp_path / "host.1.reads").write_text("[1,2,1,0,0,0]\n[1]\n")
    result = run_check("check", tmp_path)
    assert result.returncode == 2
    assert "host.1.reads:2:" in result.stderr
