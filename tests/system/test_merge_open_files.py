"""Tests `curlewctl merge` on unfinished inputs, and on an output that the caller has opened."""

import csv
import json
import os
import shlex
import shutil
import socket
import subprocess
from pathlib import Path

import numpy as np
import pytest
from programs import build_command, run_program
from record_stamp_files import encode_stamps
from test_merge import HEADER, write_rotated_stamps, write_series, write_times
from test_stamp_writer import run_script

RECORD_SIZE = 24


def run_shell(directory: Path, script: str) -> "subprocess.CompletedProcess[str]":
    """`script` can call the function `merge`, whose input has the times 10 and 20."""
    write_times(directory / "a", 10, 20)
    command = shlex.join(map(str, build_command("curlewctl", "merge", "a")))
    return run_program(
        "/bin/bash", "-ec", f'merge() {{ {command} "$@"; }}; {script}', cwd=directory
    )


@pytest.mark.parametrize(
    "script",
    [
        "merge -o /dev/stdout --to 15 > all; merge -o /dev/stdout --from 15 --no-header >> all",
        "{ merge -o /dev/fd/3 --to 15; merge -o /proc/self/fd/3 --from 15 --no-header; } 3> all",
    ],
)
def test_output_to_a_descriptor_keeps_earlier_slices(tmp_path: Path, script: str) -> None:
    run_shell(tmp_path, script).check_returncode()
    assert (tmp_path / "all").read_text().splitlines()[1:] == ["10,10,10,a,0", "20,20,20,a,0"]


def test_npy_header_is_written_only_at_the_start_of_a_descriptor(tmp_path: Path) -> None:
    command = "merge --format npy -o /dev/stdout"
    result = run_shell(tmp_path, f"{command} > all; {command} >> all")
    assert (result.returncode, "--no-header for every slice" in result.stderr) == (2, True)
    assert np.load(tmp_path / "all")["time_ns"].tolist() == [10, 20]


@pytest.mark.parametrize("seek_command", [":", "read -r <&7"])
def test_refuses_a_descriptor_with_data_after_its_offset(tmp_path: Path, seek_command: str) -> None:
    script = f"merge -o all; cp all original; exec 7<> all; {seek_command}"
    result = run_shell(tmp_path, f"{script}; merge -o /dev/fd/7 --no-header --to 15")
    assert (tmp_path / "all").read_text() == (tmp_path / "original").read_text()
    assert (result.returncode, "bytes after its offset" in result.stderr) == (2, True)


@pytest.mark.parametrize(
    "arguments", ["-o /dev/stdout - < all >> all", "-o all - < all", "- < all >> all", "all >> all"]
)
def test_refuses_a_redirected_output_that_is_an_input(tmp_path: Path, arguments: str) -> None:
    result = run_shell(tmp_path, f"merge -o all; cp all original; merge {arguments}")
    assert (result.returncode, "is also an input" in result.stderr) == (2, True)
    assert (tmp_path / "all").read_text() == (tmp_path / "original").read_text()


def test_output_to_the_descriptor_of_a_socket(tmp_path: Path) -> None:
    write_times(tmp_path / "a", 10)
    sender, receiver = socket.socketpair()
    with sender:
        command = build_command("curlewctl", "merge", "a", "-o", "/dev/stdout")
        subprocess.run(command, stdout=sender, cwd=tmp_path, check=True)
    with receiver, receiver.makefile() as file:
        assert file.read().splitlines()[1:] == ["10,10,10,a,0"]


def test_npy_slices_join_in_the_documented_ways(tmp_path: Path) -> None:
    script = """
merge -o all.npy; merge -o 0.npy --to 15; merge -o 1.npy --from 15
{ merge --format npy --no-header --to 15; merge --format npy --no-header --from 15; } > records
"""
    run_shell(tmp_path, script).check_returncode()
    expected, *slices = (np.load(tmp_path / f"{name}.npy") for name in ("all", 0, 1))
    assert len(expected) == 2
    assert np.concatenate(slices).tolist() == expected.tolist()
    assert np.fromfile(tmp_path / "records", expected.dtype).tolist() == expected.tolist()


@pytest.mark.parametrize("options", ["--format npy", "--format npy -o /dev/stdout", ""])
def test_refuses_to_append_after_an_npy_header(tmp_path: Path, options: str) -> None:
    script = f"merge -o all.npy --to 15; cp all.npy old; merge {options} --no-header >> all.npy"
    result = run_shell(tmp_path, script)
    assert (result.returncode, "has an npy header" in result.stderr) == (2, True)
    assert (tmp_path / "all.npy").read_bytes() == (tmp_path / "old").read_bytes()


def test_refuses_the_descriptor_of_another_process(tmp_path: Path) -> None:
    with (tmp_path / "all").open("wb") as file:
        result = run_shell(tmp_path, f"merge -o /proc/{os.getpid()}/fd/{file.fileno()}")
    assert (result.returncode, (tmp_path / "all").read_text()) == (2, "")


def test_reads_a_growing_file_as_it_was_at_the_start(tmp_path: Path) -> None:
    path = tmp_path / "feed"
    contents = encode_stamps(range(1, 2_000_001))
    path.write_bytes(contents[: -2 * RECORD_SIZE])
    command = build_command("curlewctl", "merge", path)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        assert process.stdout.readline().startswith(HEADER[:-1].encode())
        with path.open("ab") as file:
            file.write(contents[-2 * RECORD_SIZE :])
        errors = process.communicate()[1].decode()
    assert (process.returncode, "still being written" in errors) == (2, True)
    assert "Merged 1999999 events" in errors


@pytest.mark.parametrize("unfinished_index", [0, 1, 2])
@pytest.mark.parametrize("release", ["current", "0.5.0"])
def test_unfinished_file_belongs_to_its_archived_series(
    tmp_path: Path, unfinished_index: int, release: str
) -> None:
    paths = write_series(tmp_path / "live/feed.stamps", release, 1, 2, 3)
    (tmp_path / "archive").mkdir()
    for index, path in enumerate(paths):
        if index == unfinished_index:
            path.write_bytes(path.read_bytes()[:-RECORD_SIZE])
        else:
            paths[index] = path.rename(tmp_path / "archive" / path.name)
    result = run_program("curlewctl", "merge", "--json", *paths)
    source, *other_sources = json.loads(result.stderr)["sources"]
    assert not other_sources
    assert (result.returncode, source["event_count"], source["warning"]) == (2, 3, None)


def test_unfinished_file_of_release_0_4_0_joins_only_its_directory(tmp_path: Path) -> None:
    """Its header has no writer identifier."""
    *paths, last_path = write_series(tmp_path / "archive/feed.stamps", "0.5.0", 1, 2, 3)
    last_path.write_bytes(encode_stamps([3])[:-RECORD_SIZE])
    for directory, source_count in {tmp_path: 2, tmp_path / "archive": 1}.items():
        last_path = last_path.rename(directory / last_path.name)
        summary = json.loads(run_program("curlewctl", "merge", "--json", *paths, last_path).stderr)
        assert (summary["event_count"], len(summary["sources"])) == (3, source_count)


@pytest.mark.parametrize("times_ns", [(1,), (1, 2, 3)])
def test_unfinished_file_does_not_join_another_writer(
    tmp_path: Path, times_ns: tuple[int, ...]
) -> None:
    paths = write_rotated_stamps(tmp_path / "a/feed.stamps", *times_ns)
    path = write_rotated_stamps(tmp_path / "b/feed.stamps", 4, 5)[1]
    path.write_bytes(path.read_bytes()[:-RECORD_SIZE])
    result = run_program("curlewctl", "merge", "--json", *paths, path)
    assert len(json.loads(result.stderr)["sources"]) == 2
    assert "1 rotated file(s) before" in result.stderr


@pytest.mark.parametrize("archive_name", ["archive", "old"])
def test_unfinished_file_of_a_restarted_writer_belongs_to_its_archive(
    tmp_path: Path, archive_name: str
) -> None:
    write_rotated_stamps(tmp_path / "live/feed.stamps", 1, 2)
    *paths, last_path = write_rotated_stamps(tmp_path / "live/feed.stamps", 3, 4)
    last_path.write_bytes(last_path.read_bytes()[:-RECORD_SIZE])
    (tmp_path / archive_name).mkdir()
    paths = [path.rename(tmp_path / archive_name / path.name) for path in paths]
    result = run_program("curlewctl", "merge", "--json", last_path, *paths)
    sources = json.loads(result.stderr)["sources"]
    assert [(source["event_count"], source["warning"]) for source in sources] == [(4, None)]


def test_series_archived_at_a_restart_has_one_source(tmp_path: Path) -> None:
    (tmp_path / "archive").mkdir()
    for path in write_rotated_stamps(tmp_path / "live/feed.stamps", 1, 2):
        path.rename(tmp_path / "archive" / path.name)
    write_rotated_stamps(tmp_path / "live/feed.stamps", 3, 4)
    result = run_program("curlewctl", "merge", "--json", *tmp_path.glob("*/feed.*.stamps"))
    result.check_returncode()
    sources = json.loads(result.stderr)["sources"]
    assert [(source["event_count"], source["warning"]) for source in sources] == [(4, None)]


@pytest.mark.parametrize("name", ["feed", "feed.csv"])
def test_converted_stamps_of_one_file_are_uncertain_if_they_overlap(
    tmp_path: Path, name: str
) -> None:
    script = f"""
with curlew.StampWriter("feed") as writer, open("feed.csv", "w") as file:
    file.write({HEADER!r})
    for time_ns in (100, 100, 200, 210, 300):
        stamp = curlew.Stamp(time_ns, time_ns - 5, time_ns + 5)
        writer.append_stamp(stamp, time_ns)
        print(*stamp, sep=",", file=file)
"""
    run_script(tmp_path, script)
    result = run_program("curlewctl", "merge", tmp_path / name)
    result.check_returncode()
    assert (
        "".join(row["uncertain"] for row in csv.DictReader(result.stdout.splitlines())) == "11110"
    )


def test_copied_directory_starts_another_series(tmp_path: Path) -> None:
    write_rotated_stamps(tmp_path / "a/feed.stamps", 1)[0].unlink()
    shutil.copytree(tmp_path / "a", tmp_path / "b")  # With the extended attributes.
    paths = [write_rotated_stamps(tmp_path / name / "feed.stamps", 2)[0] for name in "ab"]
    result = run_program("curlewctl", "merge", "--json", "--accept-missing-files", *paths)
    assert (result.returncode, len(json.loads(result.stderr)["sources"])) == (0, 2)
