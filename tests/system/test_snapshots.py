"""Uses the warmup snapshots of `curlew-bench simulate` as a user does."""

import json
import os
import shutil
from pathlib import Path
from typing import Any

from programs import PROGRAM_DIRECTORY, SOURCE_DIRECTORY, run_program

SCENARIO_PATH = SOURCE_DIRECTORY / "scenarios/storm-realistic-short.toml"


def run_simulation(
    home: Path, *arguments: object, program: str | Path = "curlew-bench", **variables: str
) -> tuple[Any, str]:
    """Runs with the default cache in `home`, and returns the score and standard error."""
    environment = {"PATH": os.environ["PATH"], "HOME": str(home), **variables}
    arguments = ("simulate", SCENARIO_PATH, "--hosts=7", "--json", *arguments)
    result = run_program(program, *arguments, cwd=home, env=environment)
    assert result.stdout, result.stderr
    score = json.loads(result.stdout)
    for key in ("run_id", "start_time", "wall_time_s"):
        del score[key]
    return score, result.stderr


def test_further_runs_load_the_warmup_and_give_the_same_score(tmp_path: Path) -> None:
    expected, _ = run_simulation(tmp_path, "--no-snapshots")
    assert run_simulation(tmp_path, CURLEW_NO_SNAPSHOTS="1")[0] == expected
    assert not (tmp_path / ".cache").exists()

    for message in ("saved the warmup in", "loaded the warmup from"):
        score, errors = run_simulation(tmp_path)
        assert f"{message} {tmp_path}/.cache/curlew/snapshots/" in errors
        assert score == expected
    assert "loaded the warmup" in run_simulation(tmp_path, "--duration=11m")[1]


def test_another_build_computes_its_own_warmup(tmp_path: Path) -> None:
    program = Path(shutil.copy(PROGRAM_DIRECTORY / "curlew-bench", tmp_path))
    assert "saved the warmup" in run_simulation(tmp_path)[1]
    assert "loaded the warmup" in run_simulation(tmp_path, program=program)[1]

    contents = bytearray(program.read_bytes())
    note_header = bytes.fromhex("04000000 14000000 03000000") + b"GNU\0"
    contents[contents.index(note_header) + len(note_header)] ^= 1
    program.write_bytes(contents)
    assert "saved the warmup" in run_simulation(tmp_path, program=program)[1]


def test_unusable_directory_costs_only_time(tmp_path: Path) -> None:
    (tmp_path / "file").touch()
    score, errors = run_simulation(tmp_path, "--snapshot-dir", "file/snapshots")
    assert "snapshots are off: cannot create file/snapshots: Not a directory" in errors
    assert score["probe_count"] > 0
