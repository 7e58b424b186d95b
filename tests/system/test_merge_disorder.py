"""The effect of --max-disorder on stamp files, which declare their own disorder."""

import os
from pathlib import Path
from subprocess import CompletedProcess

import pytest
from programs import build_command, run_program
from record_stamp_files import HEADER_SIZE, encode_stamps
from test_merge import write_times
from test_stamp_writer import run_script

PIPE_INPUT = "<(cat stamps)"
FILE_INPUTS = ["stamps", "--from=1 stamps", "$(gzip -1 stamps; echo stamps.gz)"]


def run_merge(directory: Path, shell_arguments: str, **environment: str) -> CompletedProcess[str]:
    command = ["/bin/bash", "-c", f'"$@" {shell_arguments}', "bash"]
    command += build_command("curlewctl", "merge", "--max-disorder=10ms")
    return run_program(*command, cwd=directory, env=os.environ | environment)


@pytest.mark.parametrize("shell_arguments", [*FILE_INPUTS, PIPE_INPUT])
def test_max_disorder_overrides_a_smaller_limit_in_the_header(
    tmp_path: Path, shell_arguments: str
) -> None:
    """A copy that begins while its file is open has an early header."""
    contents = encode_stamps([1, *range(10, 10**7, 4), 5])
    (tmp_path / "stamps").write_bytes(encode_stamps([1])[:HEADER_SIZE] + contents[HEADER_SIZE:])
    result = run_merge(tmp_path, shell_arguments)
    assert "--max-disorder" not in result.stderr
    assert result.stdout.splitlines()[2].startswith("5,5,5,")


@pytest.mark.parametrize("shell_arguments", FILE_INPUTS)
def test_max_disorder_does_not_spill_an_ordered_file(tmp_path: Path, shell_arguments: str) -> None:
    """With 1,000 inputs, each may hold about 1,700 events for its disorder."""
    for index in range(1000):
        write_times(tmp_path / f"{index}.csv")
    script = """
for time_ns in range(2, 200_001):
    writer.append_stamp(curlew.Stamp(time_ns, time_ns, time_ns), time_ns)
"""
    run_script(tmp_path, script)
    result = run_merge(tmp_path, f"--no-header {shell_arguments} *.csv", TMPDIR="absent")
    assert (result.returncode, result.stdout.count("\n")) == (0, 200_000)
