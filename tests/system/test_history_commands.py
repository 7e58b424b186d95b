"""Tests `curlewctl audit` and `curlewctl restamp` on the version 1 history fixture."""

import json
import zlib
from pathlib import Path

import pytest
from history_files import write_history
from programs import SOURCE_DIRECTORY, run_program

STATE_DIRECTORY = SOURCE_DIRECTORY / "tests/audit/fixtures/v1"
HISTORY_FILE = "history/0000000001.history"
EXPECTED_ROW = (
    "2000000000,synchronized,1800000001000000000,1800000000999960000,1800000001000040000,0.5,2100"
)


def test_audit_reports_the_share_violations_gaps_and_rejected_servers() -> None:
    arguments = ["audit", "--state-dir", STATE_DIRECTORY, "--to", "2027-01-15T08:00:40Z"]
    report = json.loads(run_program("curlewctl", *arguments, "--json").stdout)
    assert report["within_tolerance"] == 0.5
    assert report["max_bound_ns"] == 40_000
    period = {
        "from": "2027-01-15T08:00:20.000000000Z",
        "to": "2027-01-15T08:00:25.000000000Z",
        "duration_ns": 5 * 10**9,
    }
    assert report["violations"] == [
        {**period, "kind": "unsynchronized", "max_bound_ns": None, "reasons": ["no_quorum"]}
    ]
    assert report["rejected_servers"] == [{**period, "server": "b1", "verdict": "falseticker"}]
    assert [gap["duration_ns"] for gap in report["gaps"]] == [15 * 10**9]
    assert "20s (50.000000%)" in run_program("curlewctl", *arguments).stdout
    assert "0s (0.000000%)" in run_program("curlewctl", *arguments, "--tolerance", "39us").stdout


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["--from", "yesterday"], "--from: "),
        (["--from", "2027-01-16"], "no record in the requested period"),
        (["--from", "2027-01-16", "--to", "2027-01-15"], "must end after its start"),
        (["--tolerance", "0s"], "--tolerance must be positive"),
    ],
)
def test_audit_rejects_bad_options(arguments: list[str], expected_message: str) -> None:
    result = run_program("curlewctl", "audit", "--state-dir", STATE_DIRECTORY, *arguments)
    assert result.returncode == 2
    assert expected_message in result.stderr


def test_audit_names_missing_and_corrupt_history(tmp_path: Path) -> None:
    assert run_program("curlewctl", "audit", "--state-dir", tmp_path).returncode == 2
    write_history(tmp_path, b"garbage" + (STATE_DIRECTORY / HISTORY_FILE).read_bytes())
    report = json.loads(run_program("curlewctl", "audit", "--state-dir", tmp_path, "--json").stdout)
    assert report["defects"] == [
        f"{tmp_path / HISTORY_FILE}: offset 0: skipped 7 bytes: truncated or corrupt block"
    ]


def test_restamp_keeps_the_input_order_and_marks_unknown_counters() -> None:
    text = "id,Counter\nx,25000000000\ny,2000000000\nz,26000000000\n"
    result = run_program("curlewctl", "restamp", "--state-dir", STATE_DIRECTORY, "-", input=text)
    assert result.stdout.splitlines()[1:] == [
        "25000000000,unsynchronized,,,,,,x,1800000024000000000,,,unproved",
        EXPECTED_ROW + ",y,,,,",
        "26000000000,unknown,,,,,,z,,,,",
    ]
    assert result.returncode == 1
    assert "1 of 3 counter values" in result.stderr


def test_restamp_keeps_the_order_of_a_large_input() -> None:
    counters = ["counter", *map(str, range(2_000_150_001, 2_000_000_000, -1))]
    text = "".join(f"{counter},note-{counter}\n" for counter in counters)
    result = run_program("curlewctl", "restamp", "--state-dir", STATE_DIRECTORY, "-", input=text)
    rows = result.stdout.splitlines()
    assert (result.returncode, [row.partition(",")[0] for row in rows]) == (0, counters)
    assert [row.partition(",note-")[2].split(",")[0] for row in rows] == counters


def test_restamp_does_not_guess_the_boot(tmp_path: Path) -> None:
    block = (STATE_DIRECTORY / HISTORY_FILE).read_bytes()
    other_block = block[:-4].replace(b"boot", b"next")
    write_history(tmp_path, block + other_block + zlib.crc32(other_block).to_bytes(4, "little"))
    arguments = ["restamp", "--state-dir", tmp_path, "-"]
    text = "counter\n2000000000\n"
    result = run_program("curlewctl", *arguments, input=text)
    assert (result.returncode, result.stdout) == (2, "")
    assert "next  from 2027-01-15" in result.stderr
    result = run_program("curlewctl", *arguments, "--boot-id", "NEXT", input=text)
    assert (result.returncode, result.stdout.splitlines()[1:]) == (0, [EXPECTED_ROW + ",,,,"])
