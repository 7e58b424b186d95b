"""Tests which rows of a CSV file `curlewctl restamp` refuses to convert."""

import csv
from pathlib import Path

import pytest
from history_files import EPOCH_NS, SECOND_NS, Block, write_history
from programs import run_program

COUNTER = "40000000000"
BOOT_ID = "0123abcd-0000-4000-8000-000000000001"
OTHER_BOOT_ID = "0123abcd-0000-4000-8000-000000000002"
UNRECORDED_BOOT_ID = "0123abcd-0000-4000-8000-000000000003"


def restamp_text(
    directory: Path, text: str, *options: str
) -> tuple[int, list[dict[str, str]], str]:
    """Returns the exit code, the rows and the messages."""
    (directory / "input").write_text(text)
    result = run_program("curlewctl", "restamp", "--state-dir=.", *options, "input", cwd=directory)
    return result.returncode, list(csv.DictReader(result.stdout.splitlines())), result.stderr


@pytest.mark.parametrize("padding", ["", "\0" * 100], ids=["truncated", "zeros"])
@pytest.mark.parametrize(
    ("header", "line"),
    [("counter,note,order_id", f'{COUNTER},"a,b",1234'), ("order_id,counter", f"1234,{COUNTER}")],
)
def test_converts_the_rows_before_any_truncation(
    tmp_path: Path, header: str, line: str, padding: str
) -> None:
    write_history(tmp_path, Block(0, 100))
    for size in range(1, len(line)):
        text = "\n".join([header, *[line] * 20, line[:size] + padding])
        exit_code, rows, messages = restamp_text(tmp_path, text)
        assert (exit_code, [row["order_id"] for row in rows]) == (1, ["1234"] * 20), size
        assert "input:22: " in messages


def test_keeps_an_unterminated_field_of_variable_width_with_a_warning(tmp_path: Path) -> None:
    write_history(tmp_path, Block(0, 100))
    exit_code, rows, messages = restamp_text(
        tmp_path, f"counter,name\n{COUNTER},alice\n{COUNTER},bob"
    )
    assert (exit_code, [row["name"] for row in rows]) == (0, ["alice", "bob"])
    assert "input:3: name: may be truncated" in messages


@pytest.mark.parametrize(
    ("boot_ids", "options", "expected_exit_code", "expected_conversions"),
    [
        ([OTHER_BOOT_ID], [], 2, []),
        ([BOOT_ID, OTHER_BOOT_ID, BOOT_ID], [], 1, [True, False, True]),
        ([OTHER_BOOT_ID, BOOT_ID], ["--boot-id", BOOT_ID], 1, [False, True]),
        ([BOOT_ID.upper(), BOOT_ID.replace("-", "")], [], 0, [True, True]),
        (["7", ""], [], 0, [True, True]),
        (["", BOOT_ID, OTHER_BOOT_ID[:-1]], [], 1, [False, True, False]),
    ],
)
def test_converts_no_row_of_another_boot(
    tmp_path: Path,
    boot_ids: list[str],
    options: list[str],
    expected_exit_code: int,
    expected_conversions: list[bool],
) -> None:
    write_history(tmp_path, Block(0, 100, boot_id=BOOT_ID))
    text = "boot_id,counter\n" + "".join(f"{boot_id},{COUNTER}\n" for boot_id in boot_ids)
    exit_code, rows, _ = restamp_text(tmp_path, text, *options)
    assert [row["time_ns"] != "" for row in rows] == expected_conversions
    assert exit_code == expected_exit_code


@pytest.mark.parametrize(
    ("boot_ids", "options", "expected_conversions"),
    [
        ([BOOT_ID, OTHER_BOOT_ID.upper()], [], [True, True]),
        ([OTHER_BOOT_ID, OTHER_BOOT_ID], [], [False, True]),
        ([UNRECORDED_BOOT_ID] * 2, [], [False, False]),
        ([UNRECORDED_BOOT_ID], ["--boot-id", BOOT_ID], [True]),
        ([BOOT_ID, OTHER_BOOT_ID], ["--boot-id", OTHER_BOOT_ID], [False, True]),
        ([OTHER_BOOT_ID, BOOT_ID], ["--boot-id", BOOT_ID], [False, False]),
        ([BOOT_ID, ""], [], [True, False]),
        (["7", ""], [], [True, True]),
    ],
)
def test_converts_a_system_time_only_in_its_boot(
    tmp_path: Path, boot_ids: list[str], options: list[str], expected_conversions: list[bool]
) -> None:
    write_history(tmp_path, Block(0, 100, boot_id=BOOT_ID), Block(500, 600, boot_id=OTHER_BOOT_ID))
    text = "boot_id,system_time_ns\n" + "".join(
        f"{boot_id},{EPOCH_NS + (40 + 500 * index) * SECOND_NS}\n"
        for index, boot_id in enumerate(boot_ids)
    )
    exit_code, rows, messages = restamp_text(tmp_path, text, "--max-slew-ppm=10", *options)
    assert [row["time_ns"] != "" for row in rows] == expected_conversions
    assert exit_code == (0 if all(expected_conversions) else 1)
    assert exit_code == 0 or "their boot_id" in messages


@pytest.mark.parametrize("is_recorded_boot", [False, True])
def test_option_overrides_only_an_unrecorded_boot_id(
    tmp_path: Path, is_recorded_boot: bool
) -> None:
    boot_ids = [OTHER_BOOT_ID, BOOT_ID] if is_recorded_boot else [BOOT_ID]
    write_history(tmp_path, *(Block(0, 100, boot_id=boot_id) for boot_id in boot_ids))
    text = f"boot_id,counter\n{OTHER_BOOT_ID},{COUNTER}\n"
    exit_code, rows, messages = restamp_text(tmp_path, text, "--boot-id", BOOT_ID)
    assert (exit_code, len(rows)) == ((2, 0) if is_recorded_boot else (0, 1))
    assert ("contradicts" if is_recorded_boot else "overrides") in messages


@pytest.mark.parametrize("incomplete_id", ["", OTHER_BOOT_ID[:9]])
def test_incomplete_boot_id_does_not_end_the_override(tmp_path: Path, incomplete_id: str) -> None:
    write_history(tmp_path, Block(0, 100, boot_id=BOOT_ID))
    rows_text = "".join(f"{boot_id},{COUNTER}\n" for boot_id in [incomplete_id, OTHER_BOOT_ID] * 2)
    text = "boot_id,counter\n" + rows_text
    exit_code, rows, _ = restamp_text(tmp_path, text, "--boot-id", BOOT_ID)
    assert (exit_code, [row["time_ns"] != "" for row in rows]) == (1, [False, True] * 2)


@pytest.mark.parametrize("field", ["x" * 2**21, '"a', '"a"\0'], ids=["long", "quote", "zero"])
def test_refuses_a_bad_row_before_the_last(tmp_path: Path, field: str) -> None:
    write_history(tmp_path, Block(0, 100))
    text = f"counter,note\n{COUNTER},a\n{COUNTER},{field}\n{COUNTER},a"
    assert restamp_text(tmp_path, text)[:2] == (2, [])
