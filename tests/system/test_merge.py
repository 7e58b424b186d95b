"""Tests the command line of curlewctl merge."""

import bz2
import contextlib
import csv
import gzip
import json
import lzma
import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from programs import SOURCE_DIRECTORY, build_command, run_program, wait_until
from record_stamp_files import encode_stamps, write_record_series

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


def test_summary_uses_the_singular_for_one_event_and_one_source(tmp_path: Path) -> None:
    result = run_program("curlewctl", "merge", write_times(tmp_path / "a.csv", 1000))
    assert result.stderr.startswith("Merged 1 event from 1 source: ")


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


def write_rotated_stamps(path: Path, *times_ns: int) -> list[Path]:
    """Returns the files of the directory of `path`, of which this writes one for each time."""
    script = f"""
import curlew
with curlew.StampWriter({str(path)!r}, max_file_size=168) as writer:
    for time_ns in {times_ns}:
        writer.append_stamp(curlew.Stamp(time_ns, time_ns, time_ns), time_ns)
"""
    path.parent.mkdir(exist_ok=True)
    result = run_program(sys.executable, "-B", "-c", script, cwd=SOURCE_DIRECTORY / "python")
    assert result.returncode == 0, result.stderr
    return sorted(path.parent.glob("[!.]*"))


def write_series(path: Path, release: str, *times_ns: int) -> list[Path]:
    """As write_rotated_stamps(), in the format of `release`."""
    if release == "current":
        return write_rotated_stamps(path, *times_ns)
    return write_record_series(path, *times_ns, writer_id=0 if release == "0.2.0" else None)


@pytest.mark.parametrize("release", ["current", "0.5.0"])
def test_source_is_the_writer_in_every_output(tmp_path: Path, release: str) -> None:
    paths = write_series(tmp_path / "live/feed.stamps", release, 1, 3, 5, 7)
    (tmp_path / "archive").mkdir()
    paths[0] = paths[0].rename(tmp_path / "archive" / paths[0].name)
    paths[1] = paths[1].rename(tmp_path / "live/renamed")
    paths[3].write_bytes(encode_stamps([7]))  # Without an identifier.
    paths += write_rotated_stamps(tmp_path / "other/feed", 2, 4)
    sources = [str(tmp_path / "archive/feed.stamps"), str(tmp_path / "other/feed")]
    result = run_program("curlewctl", "merge", "--json", *paths)
    rows = csv.DictReader(result.stdout.splitlines())
    assert [sources.index(row["source"]) for row in rows] == [0, 1, 0, 1, 0, 0]
    assert [
        (source["source"], source["files"], source["event_count"], source["warning"])
        for source in json.loads(result.stderr)["sources"]
    ] == [
        (sources[0], list(map(str, paths[:4])), 4, None),
        (sources[1], list(map(str, paths[4:])), 2, None),
    ]
    run_program("curlewctl", "merge", *paths, "-o", tmp_path / "merged.npy")
    assert np.load(tmp_path / "merged.npy")["source"].tolist() == [0, 1, 0, 1, 0, 0]


@pytest.mark.parametrize("release", ["current", "0.5.0", "0.2.0"])
def test_reports_missing_and_copied_files(tmp_path: Path, release: str) -> None:
    paths = write_series(tmp_path / "feed.stamps", release, 1, 2, 3, 4)
    result = run_program("curlewctl", "merge", paths[0], paths[3])
    assert result.returncode == 2
    assert f"error: {paths[3]}: the output lacks the events of 2 rotated" in result.stderr
    (tmp_path / "spare").write_bytes(paths[1].read_bytes())
    result = run_program("curlewctl", "merge", *paths, tmp_path / "spare")
    assert f"a copy of the input {paths[1]}" in result.stderr
    assert (result.returncode, result.stdout == "") == (
        (0, False) if release == "0.2.0" else (2, True)
    )


def list_warnings(*paths: Path) -> list[str]:
    """Each warning is an error unless an option accepts it."""
    result = run_program("curlewctl", "merge", "--accept-missing-files", *paths)
    assert result.returncode == 0
    warnings = [line for line in result.stderr.splitlines() if line.startswith("warning")]
    strict = run_program("curlewctl", "merge", *paths)
    assert (strict.returncode, strict.stdout) == (2 if warnings else 0, result.stdout)
    assert strict.stderr.count("; --accept-missing-files accepts that") == len(warnings)
    return warnings


@pytest.mark.parametrize("release", ["current", "0.5.0", "0.2.0"])
def test_reports_missing_first_and_last_files(tmp_path: Path, release: str) -> None:
    paths = write_series(tmp_path / "feed.stamps", release, 1, 2, 3, 4, 5)
    assert list_warnings(*paths) == []
    assert list_warnings(*paths[1:3]) == [
        f"warning: {paths[1]}: the output lacks the events of 1 rotated file(s) before this file",
        f"warning: {paths[2]}: the output lacks the events of 2 rotated file(s) after this file",
    ]
    paths.pop().unlink()
    if release != "current":
        os.setxattr(tmp_path, "user.curlew.next.feed.stamps", (5).to_bytes(8, "little"))
    assert list_warnings(*paths) == [
        f"warning: {paths[3]}: the output lacks the events of 1 rotated file(s) after this file"
    ]


def test_reads_gzip_files_up_to_a_defect(tmp_path: Path) -> None:
    stamp_path = write_record_series(tmp_path / "a", 2)[0]
    (tmp_path / "a.00000000.gz").write_bytes(gzip.compress(stamp_path.read_bytes()))
    members = gzip.compress(f"{HEADER}1,1,1\n".encode()) + gzip.compress(b"3,3,3\n")
    (tmp_path / "b.gz").write_bytes(members[:-1])
    result = run_program("curlewctl", "merge", "a.00000000.gz", "b.gz", cwd=tmp_path)
    assert result.stdout.splitlines()[1:] == ["1,1,1,,b.gz,0", "2,2,2,2,a,0"]
    assert (result.returncode, "b.gz: gzip: the file is truncated" in result.stderr) == (2, True)
    result = run_program("curlewctl", "merge", "--salvage", "b.gz", cwd=tmp_path)
    assert (result.returncode, result.stdout.split()[1:]) == (2, ["1,1,1,b.gz,0", "3,3,3,b.gz,1"])


@pytest.mark.parametrize(
    "contents",
    [
        (SOURCE_DIRECTORY / "tests/stream/fixtures/stamps-v2.bin").read_bytes(),
        b"\xef\xbb\xbf\r\nnote,Time_NS,earliest_ns,latest_ns\r\n",
        b"system_time_ns\n5\n",
        gzip.compress(HEADER.encode()),
        b"\xd4\xc3\xb2\xa1" + bytes(20),
        b"\n\r\r\n" + bytes(24),
        b"CURLEWHB",
        lzma.compress(HEADER.encode()),
        bz2.compress(HEADER.encode()),
        b"notes\n",
        bytes(400),
    ],
    ids=[
        "stamps",
        "csv",
        "restamp input",
        "gzip",
        "pcap",
        "pcapng",
        "history",
        "xz",
        "bzip2",
        "text",
        "zeros",
    ],
)
def test_output_never_replaces_recorded_data(tmp_path: Path, contents: bytes) -> None:
    (tmp_path / "a").write_bytes(contents)
    result = run_program("curlewctl", "merge", "-o", tmp_path / "a", write_times(tmp_path / "b", 1))
    assert (result.returncode, (tmp_path / "a").read_bytes()) == (2, contents)
    assert "which the output would overwrite" in result.stderr


@pytest.mark.parametrize(
    "options",
    [["-oout.csv"], ["-oout.npy"], ["-oout", "--no-header"], ["-oout.npy", "--no-header"]],
)
def test_output_replaces_an_earlier_output(tmp_path: Path, options: list[str]) -> None:
    outputs = set()
    for time_ns in (1, 2):
        write_times(tmp_path / "a", time_ns)
        assert run_program("curlewctl", "merge", "a", *options, cwd=tmp_path).returncode == 0
        outputs.add((tmp_path / options[0][2:]).read_bytes())
    assert len(outputs) == 2


def test_disorder_past_the_memory_limit_needs_the_temporary_directory(tmp_path: Path) -> None:
    """With 1,000 inputs, each may hold about 1,700 events for its disorder."""
    names = [write_times(tmp_path / f"{index:03}").name for index in range(1000)]
    write_times(tmp_path / "000", *range(50_000, 0, -1))
    command = ["curlewctl", "merge", "--max-disorder=1ms", *names]
    rows = csv.DictReader(run_program(*command, cwd=tmp_path).stdout.splitlines())
    assert [int(row["time_ns"]) for row in rows] == list(range(1, 50_001))
    result = run_program(*command, cwd=tmp_path, env={**os.environ, "TMPDIR": "absent"})
    assert (result.returncode, "temporary file absent/" in result.stderr) == (1, True)


@pytest.mark.parametrize("name", ["results.db-wal", "results.db-journal"])
def test_output_is_never_part_of_a_database(tmp_path: Path, name: str) -> None:
    (tmp_path / "results.db").write_bytes(b"SQLite format 3")
    (tmp_path / "results.db-wal").touch()
    result = run_program(
        "curlewctl", "merge", "-o", tmp_path / name, write_times(tmp_path / "a", 1)
    )
    assert (result.returncode, "part of a database" in result.stderr) == (2, True)


def write_stamps(path: Path, event_count: int) -> Path:
    script = f"""
import curlew
with curlew.StampWriter({str(path)!r}) as writer:
    for time_ns in range(1, {event_count} + 1):
        writer.append_stamp(curlew.Stamp(time_ns, time_ns, time_ns), time_ns)
"""
    run_program(
        sys.executable, "-B", "-c", script, cwd=SOURCE_DIRECTORY / "python"
    ).check_returncode()
    return path


@pytest.mark.parametrize("input_format", ["version 3", "version 2", "csv"])
@pytest.mark.parametrize("copy_kind", ["plain", "gzip", "pipe", "partial"])
def test_refuses_a_copy_in_any_form(tmp_path: Path, input_format: str, copy_kind: str) -> None:
    path = tmp_path / "feed"
    if input_format == "version 2":
        path.write_bytes(encode_stamps(range(1, 10_000), writer_id=1))
    elif input_format == "csv":
        write_times(path, *range(10_000))
    else:
        write_stamps(path, 10_000)
    contents = path.read_bytes()
    copies = {"gzip": gzip.compress(contents), "partial": contents[: len(contents) // 2]}
    (tmp_path / "copy").write_bytes(copies.get(copy_kind, contents))
    command = build_command("curlewctl", "merge", "feed", "-" if copy_kind == "pipe" else "copy")
    result = subprocess.run(command, input=contents, cwd=tmp_path, capture_output=True, check=False)
    assert (result.returncode, result.stdout) == (2, b"")
    assert b"is a copy of the input" in result.stderr


def test_files_that_differ_only_at_the_end_are_not_copies(tmp_path: Path) -> None:
    paths = [
        write_times(tmp_path / f"{last}.csv", *range(10_000), last) for last in (10_001, 10_002)
    ]
    assert list_warnings(*paths, *(write_stamps(tmp_path / name, 100) for name in "ab")) == []


@pytest.mark.parametrize("release", ["current", "0.5.0"])
@pytest.mark.parametrize("is_compressed", [False, True])
def test_reports_the_missing_last_file_of_a_copied_series(
    tmp_path: Path, is_compressed: bool, release: str
) -> None:
    paths = []
    for path in write_series(tmp_path / "live/feed.stamps", release, 1, 2, 3):
        paths.append(tmp_path / (path.name + ".gz" * is_compressed))
        paths[-1].write_bytes(
            gzip.compress(path.read_bytes()) if is_compressed else path.read_bytes()
        )
    assert list_warnings(*paths) == []
    paths.pop().unlink()
    (warning,) = list_warnings(*paths)
    assert f"{paths[1]}: the writer was still running" in warning


@pytest.mark.parametrize("extension", [".gz", ".zst"])
def test_reports_a_later_compressed_file(tmp_path: Path, extension: str) -> None:
    originals = write_rotated_stamps(tmp_path / "live/feed.stamps", 1, 2, 3)
    first_path = Path(shutil.copy(originals[0], tmp_path))
    (tmp_path / (originals[2].name + extension)).touch()
    assert list_warnings(first_path) == [
        f"warning: {first_path}: the output lacks the events of 2 rotated file(s) after this file"
    ]


def test_only_the_directory_shows_the_restart_of_a_closed_writer(tmp_path: Path) -> None:
    """A finished file never changes, so it cannot name a later writer."""
    write_rotated_stamps(tmp_path / "live/feed.stamps", 1)
    first_path, last_path = write_rotated_stamps(tmp_path / "live/feed.stamps", 2)
    last_path.unlink()
    assert list_warnings(Path(shutil.copy(first_path, tmp_path))) == []
    (warning,) = list_warnings(first_path)
    assert "1 rotated file(s) after this file" in warning


def test_gzip_file_that_ends_at_any_early_byte_stops_no_other_input(tmp_path: Path) -> None:
    compressed = gzip.compress(write_stamps(tmp_path / "a", 1).read_bytes(), compresslevel=0)
    write_times(tmp_path / "b", 5)
    for size in range(2, 150):
        (tmp_path / "a.gz").write_bytes(compressed[:size])
        result = run_program("curlewctl", "merge", "a.gz", "b", cwd=tmp_path)
        assert (result.returncode, result.stdout[-5:]) == (2, ",b,0\n"), size


def wait_for_temporary_output(process_id: int, directory: Path) -> None:
    def has_open_file() -> bool:
        with contextlib.suppress(FileNotFoundError):
            links = Path(f"/proc/{process_id}/fd").iterdir()
            return any(link.readlink().parent == directory for link in links)
        return False

    wait_until(has_open_file, "the temporary output")


def test_killed_merge_leaves_no_file(tmp_path: Path) -> None:
    command = build_command("curlewctl", "merge", "-o", "output", "-")
    with subprocess.Popen(command, cwd=tmp_path, stdin=subprocess.PIPE) as process:
        wait_for_temporary_output(process.pid, tmp_path)
        process.kill()
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("name", ["x.npy.gz", "x.csv.ZST"])
def test_refuses_an_output_name_that_implies_compression(tmp_path: Path, name: str) -> None:
    result = run_program("curlewctl", "merge", "-o", name, "-", input=HEADER, cwd=tmp_path)
    assert (result.returncode, list(tmp_path.iterdir())) == (2, [])
    assert "merge does not compress" in result.stderr


def test_repeated_merges_have_unique_column_names(tmp_path: Path) -> None:
    write_times(tmp_path / "a", 1)
    for name, output_name in ("ab", "bc", "cd"):
        run_program("curlewctl", "merge", name, "-o", output_name, cwd=tmp_path).check_returncode()
    (row,) = csv.DictReader((tmp_path / "d").read_text().splitlines())
    assert len(row) == 9
    assert [row["input_" * depth + "source"] for depth in range(3)] == ["c", "b", "a"]


def test_output_does_not_replace_a_file_that_appears_during_the_merge(tmp_path: Path) -> None:
    command = build_command("curlewctl", "merge", "-o", "output", "-")
    with subprocess.Popen(command, cwd=tmp_path, stdin=subprocess.PIPE) as process:
        wait_for_temporary_output(process.pid, tmp_path)
        (tmp_path / "output").write_text("notes")
        process.stdin.write((HEADER + "1,1,1\n").encode())
    assert (process.returncode, (tmp_path / "output").read_text()) == (2, "notes")
