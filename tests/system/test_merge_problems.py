"""The merge exits with 0 only if nothing in its slice is known to be missing or wrong."""

import csv
import json
import os
import shutil
import struct
import zlib
from pathlib import Path

import pytest
from history_files import EPOCH_NS, Block, write_history
from programs import run_program
from test_merge import write_rotated_stamps, write_series
from test_stamp_writer import run_script

SECOND_NS = 10**9
FILE_HEADER_SIZE = 128
BLOCK_HEADER_SIZE = 112


def get_exit_code(*arguments: object) -> int:
    return run_program("curlewctl", "merge", *arguments).returncode


def patch_file(
    path: Path,
    series_id: int | None = None,
    watermark_ns: int | None = None,
    last_watermark_ns: int | None = None,
) -> None:
    """Changes the file's header, or that of each block or of the last, and their checksums."""
    contents = bytearray(path.read_bytes())
    if series_id is not None:
        struct.pack_into("<Q", contents, 24, series_id)
    contents[12:16] = bytes(4)
    file_checksum = zlib.crc32(contents[:FILE_HEADER_SIZE])
    struct.pack_into("<I", contents, 12, file_checksum)
    offset = FILE_HEADER_SIZE
    while offset < len(contents):
        if watermark_ns is not None:
            struct.pack_into("<q", contents, offset + 80, watermark_ns)
        if last_watermark_ns is not None and offset + BLOCK_HEADER_SIZE == len(contents):
            struct.pack_into("<q", contents, offset + 80, last_watermark_ns)
        contents[offset + 4 : offset + 8] = bytes(4)
        header = contents[offset : offset + BLOCK_HEADER_SIZE]
        checksum = zlib.crc32(header + struct.pack("<QQ", offset, file_checksum))
        struct.pack_into("<I", contents, offset + 4, checksum)
        offset += BLOCK_HEADER_SIZE + struct.unpack_from("<I", header, 12)[0]
    path.write_bytes(contents)


@pytest.mark.parametrize("release", ["current", "0.5.0"])
def test_missing_file_is_an_error_only_for_a_slice_that_it_may_concern(
    tmp_path: Path, release: str
) -> None:
    times_ns = [EPOCH_NS + 10 * SECOND_NS * index for index in range(5)]
    paths = write_series(tmp_path / "feed.stamps", release, *times_ns)[1:4]
    first_ns, end_ns = times_ns[1] + 2 * SECOND_NS, times_ns[3] - 2 * SECOND_NS
    assert get_exit_code(*paths, "--from", first_ns, "--to", end_ns) == 0
    assert get_exit_code(*paths, "--from", first_ns) == 2
    assert get_exit_code(*paths, "--to", end_ns) == 2
    assert get_exit_code(paths[0], paths[2], "--from", first_ns, "--to", end_ns) == 2
    assert get_exit_code(*paths, "--accept-truncation") == 2


def test_file_of_another_writer_does_not_limit_a_missing_one(tmp_path: Path) -> None:
    script = f"""
busy, slow = (curlew.StampWriter("feed", max_file_size=168) for _ in range(2))
for target, second in ((slow, 90), (busy, 10), (busy, 20), (busy, 30)):
    target.append_stamp(curlew.Stamp(*[{EPOCH_NS} + second * 10**9] * 3), second)
    target.flush()
busy.close()
slow.close()
"""
    run_script(tmp_path, script)
    (tmp_path / "feed.00000002").unlink()
    assert get_exit_code(*tmp_path.glob("feed.*"), "--to", EPOCH_NS + 25 * SECOND_NS) == 2


def test_overlap_of_two_writers_concerns_only_their_files(tmp_path: Path) -> None:
    script = f"""
def append_second(target, second):
    target.append_stamp(curlew.Stamp(*[{EPOCH_NS} + second * 10**9] * 3), second)
    target.flush()
def write_seconds(target, *seconds):
    with target:
        for second in seconds:
            append_second(target, second)
open_writer = lambda: curlew.StampWriter("feed", max_file_size=168)
write_seconds(open_writer(), 10, 20)
old, new = open_writer(), open_writer()
write_seconds(old, 30, 40)
write_seconds(new, 50, 60)
write_seconds(open_writer(), 70, 80, 90)
"""
    run_script(tmp_path, script)
    paths_by_second = {}
    for path in sorted(tmp_path.glob("feed.*")):
        for row in csv.DictReader(run_program("curlewctl", "merge", path).stdout.splitlines()):
            paths_by_second[int(row["event_id"])] = path

    def merge_without(seconds: list[int], option: str, limit_second: int) -> int:
        paths = set(tmp_path.glob("feed.*")) - {paths_by_second[second] for second in seconds}
        return get_exit_code(*paths, option, EPOCH_NS + limit_second * SECOND_NS)

    assert merge_without([10], "--from", 25) == 0
    assert merge_without([90], "--to", 75) == 0
    assert merge_without([10, 20, 30], "--from", 65) == 0
    for second in paths_by_second:
        assert merge_without([second], "--from", second) == 2, second
        assert merge_without([second], "--to", second + 1) == 2, second


@pytest.mark.parametrize(("old_volume_checksum", "source_count"), [(0, 1), (5, 2)])
def test_series_at_the_root_of_a_volume_continues_that_of_0_6_0(
    tmp_path: Path, old_volume_checksum: int, source_count: int
) -> None:
    (path,) = write_rotated_stamps(tmp_path / "live/feed", 1)
    (tmp_path / "archive").mkdir()
    paths = [path.rename(tmp_path / "archive" / path.name)]
    paths += write_rotated_stamps(tmp_path / "live/feed", 2)
    for path, volume_checksum in zip(paths, (old_volume_checksum, 9), strict=True):
        patch_file(path, series_id=7 << 32 | zlib.crc32(b"feed") ^ volume_checksum)
    result = run_program("curlewctl", "merge", "--json", *paths)
    assert result.returncode == (0 if source_count == 1 else 2), result.stderr
    sources = {
        row["source"]
        for row in csv.DictReader(run_program("curlewctl", "merge", *paths).stdout.splitlines())
    }
    assert len(sources) == source_count


@pytest.mark.parametrize("idle_end_ns", [None, EPOCH_NS + 60 * SECOND_NS])
def test_late_first_event_does_not_limit_a_missing_file(
    tmp_path: Path, idle_end_ns: int | None
) -> None:
    script = f"""
curlew.StampWriter("feed", max_file_size=50_000).close()
curlew.StampWriter("feed", max_file_size=50_000).close()
with curlew.StampWriter("feed", max_file_size=50_000) as delayed:
    for second in (10, 14):
        delayed.append_stamp(curlew.Stamp(*[{EPOCH_NS} + second * 10**9] * 3), second)
"""
    run_script(tmp_path, script)
    paths = [tmp_path / f"feed.{number:08}" for number in (1, 2)]  # The first has no events.
    patch_file(paths[1], watermark_ns=EPOCH_NS + 10 * SECOND_NS, last_watermark_ns=idle_end_ns)
    assert get_exit_code(*paths, "--from", EPOCH_NS + 13 * SECOND_NS) == 2
    assert get_exit_code(*paths, "--from", EPOCH_NS + 16 * SECOND_NS) == 0


@pytest.mark.parametrize(("archived_time_ns", "expected"), [(1, 0), (3, 2)])
def test_archive_without_a_series_identifier_is_not_missing(
    tmp_path: Path, archived_time_ns: int, expected: int
) -> None:
    (path,) = write_rotated_stamps(tmp_path / "live/feed", archived_time_ns)
    (tmp_path / "archive").mkdir()
    path = path.rename(tmp_path / "archive" / path.name)
    patch_file(path, series_id=0)
    assert get_exit_code(path, *write_rotated_stamps(tmp_path / "live/feed", 2)) == expected


def test_refused_events_are_an_error_in_every_slice(tmp_path: Path) -> None:
    script = """
import contextlib
writer = curlew.StampWriter("small", buffer_event_count=1, refuses_when_full=True)
with contextlib.suppress(OSError):
    while True:
        append_event(7)
with contextlib.suppress(OSError):
    writer.close()
"""
    run_script(tmp_path, script)
    for options in ([], ["--to=1"], ["--from=100"]):
        assert get_exit_code(tmp_path / "small", *options) == 2
        assert get_exit_code(tmp_path / "small", *options, "--accept-refused-events") == 0


@pytest.mark.parametrize("release", ["current", "0.5.0"])
def test_accepted_truncation_gives_the_same_events(tmp_path: Path, release: str) -> None:
    (path,) = write_series(tmp_path / "feed.stamps", release, 1)
    os.truncate(path, path.stat().st_size - 9)
    strict = run_program("curlewctl", "merge", path)
    accepted = run_program("curlewctl", "merge", path, "--accept-truncation")
    assert (strict.returncode, accepted.returncode, accepted.stdout) == (2, 0, strict.stdout)
    assert "truncated" in accepted.stderr


def test_accepted_truncation_hides_no_damage(tmp_path: Path) -> None:
    (path,) = write_rotated_stamps(tmp_path / "feed.stamps", 1)
    contents = bytearray(path.read_bytes()[:-9])
    contents[FILE_HEADER_SIZE + BLOCK_HEADER_SIZE + 3] ^= 1
    path.write_bytes(contents)
    assert get_exit_code(path, "--accept-truncation") == 2


@pytest.mark.parametrize("offset", [0, 5, 12, 13, 15, 40, BLOCK_HEADER_SIZE - 1])
def test_accepted_truncation_hides_no_damaged_block_header(tmp_path: Path, offset: int) -> None:
    (path,) = write_rotated_stamps(tmp_path / "feed.stamps", 1)
    contents = bytearray(path.read_bytes()[:-9])
    contents[FILE_HEADER_SIZE + offset] ^= 0x10
    path.write_bytes(contents)
    assert get_exit_code(path, "--accept-truncation") == 2


def test_open_file_is_an_error_from_its_watermark_and_a_truncated_one_always(
    tmp_path: Path,
) -> None:
    script = f"""
with curlew.StampWriter("feed", max_file_size=50_000) as rotating_writer:
    for second in range(9):
        rotating_writer.append_stamp(curlew.Stamp(*[{EPOCH_NS} + second * 10**9] * 3), second)
        rotating_writer.flush()
"""
    run_script(tmp_path, script)
    path = tmp_path / "feed.00000000"
    patch_file(path, watermark_ns=EPOCH_NS + 3 * SECOND_NS)
    os.truncate(path, path.stat().st_size - BLOCK_HEADER_SIZE)
    assert get_exit_code(path, "--to", EPOCH_NS + 2 * SECOND_NS) == 2
    path = path.rename(tmp_path / "feed.00000000.open")
    assert get_exit_code(path, "--to", EPOCH_NS + 2 * SECOND_NS) == 0
    assert get_exit_code(path, "--to", EPOCH_NS + 4 * SECOND_NS) == 2
    patch_file(path, watermark_ns=EPOCH_NS + 30 * SECOND_NS)
    assert get_exit_code(path, "--to", EPOCH_NS + 20 * SECOND_NS) == 0


def test_summary_has_the_end_of_a_closed_series(tmp_path: Path) -> None:
    paths = write_rotated_stamps(tmp_path / "feed", 5, 7)
    for inputs, expected_ns in ((paths, 7), (paths[:1], None)):
        result = run_program("curlewctl", "merge", "--json", *inputs)
        assert json.loads(result.stderr)["sources"][0]["closed_ns"] == expected_ns


def test_stamps_that_the_history_contradicts_are_an_error(tmp_path: Path) -> None:
    write_history(tmp_path, Block(0, 10, served_error_ns=SECOND_NS))
    options = ["--as-served", "--state-dir", tmp_path, "-"]
    restamped = run_program("curlewctl", "restamp", *options, input=f"counter\n{5 * SECOND_NS}\n")
    (row,) = csv.DictReader(restamped.stdout.splitlines())
    path = tmp_path / "stamps.csv"
    columns = ["time_ns", "earliest_ns", "latest_ns"]
    path.write_text(f"{','.join(columns)}\n{','.join(row[name] for name in columns)}\n")
    assert get_exit_code(path) == 0
    shutil.rmtree(tmp_path / "history")
    write_history(tmp_path, Block(0, 10, served_error_ns=SECOND_NS), Block(10, 20))
    assert get_exit_code(path) == 2
    assert get_exit_code(path, "--accept-contradictions") == 0
    assert get_exit_code(path, "--to", EPOCH_NS) == 0
    assert get_exit_code("--as-served", "--state-dir", tmp_path, path) == 2
    # A converted system time has a wider interval than any answer.
    time_ns = int(row["time_ns"])
    path.write_text(f"{','.join(columns)}\n{time_ns},{time_ns - 50_000},{time_ns + 50_000}\n")
    assert get_exit_code(path) == 2


def test_two_directories_with_one_series_identifier_are_two_sources(tmp_path: Path) -> None:
    paths = [
        path for name in "ab" for path in write_rotated_stamps(tmp_path / name / "feed", 1, 2, 3)
    ]
    for path in paths:
        patch_file(path, series_id=7)
    result = run_program("curlewctl", "merge", "--json", *paths)
    sources = [source["source"] for source in json.loads(result.stderr)["sources"]]
    assert (result.returncode, sources) == (0, [str(tmp_path / name / "feed") for name in "ab"])
    assert get_exit_code(*paths[:4], paths[5]) == 2
