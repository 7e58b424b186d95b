"""The merge of piped stamp files, whose identifiers it reads last."""

import shlex
import subprocess
from pathlib import Path

import pytest
from programs import build_command, run_program
from test_stamp_writer import run_script


def merge_pipes(*paths: Path) -> "subprocess.CompletedProcess[str]":
    command = shlex.join(map(str, build_command("curlewctl", "merge")))
    pipes = "".join(f" <(cat {shlex.quote(str(path))})" for path in paths)
    return run_program("/bin/bash", "-c", command + pipes)


def test_reports_a_copy_that_starts_with_unsynchronized_events(tmp_path: Path) -> None:
    script = """
writer = curlew.StampWriter("feed")
for event_id in range(50):
    writer.append_stamp(None, event_id)
append_event(50)
"""
    run_script(tmp_path, script)
    result = merge_pipes(tmp_path / "feed", tmp_path / "feed")
    assert result.returncode == 2
    assert "the file is a copy of the input" in result.stderr


@pytest.mark.parametrize(
    ("indices", "expected_warning"),
    [
        ([0, 1, 2], None),
        ([0, 2], "1 rotated file(s) between"),
        ([1, 2], "1 rotated file(s) before"),
        ([0, 1], "the writer was still running"),
    ],
)
def test_reports_exactly_the_missing_files_of_a_series(
    tmp_path: Path, indices: list[int], expected_warning: str | None
) -> None:
    script = """
writer = curlew.StampWriter("feed", max_file_size=144 + 24 * 100)
for event_id in range(205):
    append_event(event_id)
"""
    run_script(tmp_path, script)
    result = merge_pipes(*(tmp_path / f"feed.{index:08}" for index in indices))
    warnings = [line for line in result.stderr.splitlines() if line.startswith("warning")]
    assert (result.returncode, len(warnings)) == (0, 1 if expected_warning else 0)
    assert all(expected_warning in warning for warning in warnings)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bug-merge-misses-piped-and-continued-copies.md",
)
def test_reports_an_unfinished_copy_that_starts_with_unsynchronized_events(tmp_path: Path) -> None:
    script = """
writer = curlew.StampWriter("feed")
for event_id in range(50):
    writer.append_stamp(None, event_id)
append_event(50)
"""
    run_script(tmp_path, script)
    (tmp_path / "copy").write_bytes((tmp_path / "feed").read_bytes()[:-24])
    assert "copy of the input" in merge_pipes(tmp_path / "feed", tmp_path / "copy").stderr
