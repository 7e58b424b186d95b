"""Tests the command line of curlewctl merge."""

import csv
import json
import subprocess
from pathlib import Path

import numpy as np
import pytest
from programs import SOURCE_DIRECTORY, build_command, run_program

HEADER = "time_ns,earliest_ns,latest_ns\n"


def write_times(path: Path, *times_ns: int) -> Path:
    path.write_text(HEADER + "".join(f"{time_ns},{time_ns},{time_ns}\n" for time_ns in times_ns))
    return path


def test_merges_more_files_than_descriptors_in_any_argument_order(tmp_path: Path) -> None:
    names = [write_times(tmp_path / f"{index:04}", 0, 5000 - index).name for index in range(4000)]
    outputs = [
        run_program(
            *("/usr/bin/prlimit", "--nofile=64", *build_command("curlewctl", "merge", *arguments)),
            cwd=tmp_path,
        ).stdout
        for arguments in (names, names[::-1])
    ]
    assert outputs[0] == outputs[1]
    rows = list(csv.DictReader(outputs[0].splitlines()))
    assert [row["source"] for row in rows] == names + names[::-1]
    assert [row["uncertain"] for row in rows] == ["1"] * 4000 + ["0"] * 4000


def test_defect_gives_exit_code_2_after_merging_the_rest(tmp_path: Path) -> None:
    path = tmp_path / "invalid.csv"
    path.write_text(HEADER + "5,5,5\n6,7,8\n")
    text = "\ufeff" + HEADER + "9,7,10\n"
    result = run_program("curlewctl", "merge", "--json", path, "-", input=text)
    assert result.returncode == 2
    assert result.stdout.splitlines()[1:] == [f"5,5,5,{path},0", "9,7,10,-,0"]
    summary = json.loads(result.stderr)
    assert summary["certain_separation_ns"] == 3
    assert summary["sources"][1]["defect"].startswith(f"{path}:3: time_ns: ")


def test_reports_a_full_output_device(tmp_path: Path) -> None:
    command = build_command("curlewctl", "merge", write_times(tmp_path / "a.csv", 1))
    with open("/dev/full", "wb") as full_device:
        result = subprocess.run(command, stdout=full_device, stderr=subprocess.PIPE, check=False)
    assert result.returncode == 1
    assert b"No space left" in result.stderr


def test_slices_concatenate_to_the_whole_merge(tmp_path: Path) -> None:
    (tmp_path / "a").write_text(HEADER + "999999999,999999990,1000000000\n")
    (tmp_path / "b").write_text(HEADER + "1000000000,1000000000,1000000000\n,,\n")

    def merge_files(*options: object) -> str:
        return run_program("curlewctl", "merge", "a", "b", *options, cwd=tmp_path).stdout

    first = merge_files("--to", 10**9)
    assert first.endswith("\n999999999,999999990,1000000000,a,1\n")
    second = merge_files("--from", "1970-01-01T01:00:01+01:00", "--no-header")
    assert first + second == merge_files()


def test_numpy_maps_the_binary_output_with_all_64_bits(tmp_path: Path) -> None:
    time_ns = 1_800_000_000_000_000_000
    fixture = SOURCE_DIRECTORY / "tests/stream/fixtures/stamps-v1.bin"
    (tmp_path / "a").write_bytes(fixture.read_bytes())
    (tmp_path / "b").write_text(f"event_id,note,{HEADER}42,x" + f",{time_ns + 1}" * 3 + "\n")
    result = run_program("curlewctl", "merge", "b", "a", "-o", "merged.npy", cwd=tmp_path)
    assert result.returncode == 0
    assert "b: note: binary output does not have this column" in result.stderr

    events = np.load(tmp_path / "merged.npy", mmap_mode="r")
    assert events.tolist() == [
        (time_ns, time_ns - 100, time_ns + 200, 7, 0, True, True, 0),
        (-(2**63), -(2**63), -(2**63), 8, 0, True, False, 0),
        (time_ns + 1, time_ns + 1, time_ns + 1, 42, 1, True, True, 0),
        (time_ns + 1000, time_ns + 1000, time_ns + 1_001_000, 2**64 - 1, 0, False, True, 0),
    ]
    command = build_command("curlewctl", "merge", "a", "b", "--format", "npy", "--no-header")
    assert subprocess.check_output(command, cwd=tmp_path) == events.tobytes()


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        (["--from", "noon"], "--from: "),
        (["--from", "5", "--to", "4"], "--to must not be before --from"),
        (["--format", "npy"], "needs --output"),
        (["--output", "./a"], "a is also an input"),
    ],
)
def test_refuses_bad_options(tmp_path: Path, options: list[str], expected_message: str) -> None:
    write_times(tmp_path / "a", 1)
    result = run_program("curlewctl", "merge", "a", *options, cwd=tmp_path)
    assert (result.returncode, result.stdout) == (2, "")
    assert expected_message in result.stderr
