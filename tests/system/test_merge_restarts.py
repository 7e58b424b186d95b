"""Tests `curlewctl merge` on the series of a rotating writer that was restarted."""

import csv
import gzip
import os
import struct
from pathlib import Path

import pytest
from programs import run_program
from record_stamp_files import BOOT_ID_OFFSET, encode_stamps
from test_merge import write_rotated_stamps, write_series
from test_stamp_writer import run_script


@pytest.mark.parametrize(
    ("release", "has_rebooted"), [("current", False), ("0.5.0", False), ("0.5.0", True)]
)
def test_restart_does_not_hide_a_lost_file(
    tmp_path: Path, release: str, has_rebooted: bool
) -> None:
    first_path, lost_path = write_series(tmp_path / "feed", release, 1, 2)
    # A power loss removes the unsynced file and its number.
    lost_path.unlink()
    os.setxattr(tmp_path, "user.curlew.next.feed", struct.pack("<Q", 1))
    (tmp_path / ".feed.next").unlink(missing_ok=True)
    if has_rebooted:
        with first_path.open("r+b") as file:
            os.pwrite(file.fileno(), b"an earlier boot", BOOT_ID_OFFSET)
    paths = write_rotated_stamps(tmp_path / "feed", 3)
    assert paths == [first_path, lost_path]
    result = run_program("curlewctl", "merge", *paths)
    assert result.returncode == 2
    assert f"{first_path}: the writer was still running" in result.stderr


def test_overlapping_writers_that_close_give_no_warning(tmp_path: Path) -> None:
    script = """
writers = [curlew.StampWriter("feed", max_file_size=168) for _ in range(2)]
for time_ns in range(1, 7):
    writers[time_ns % 2].append_stamp(curlew.Stamp(time_ns, time_ns, time_ns), time_ns)
    writers[time_ns % 2].flush()
for rotating_writer in writers:
    rotating_writer.close()
"""
    run_script(tmp_path, script)
    result = run_program("curlewctl", "merge", *tmp_path.glob("feed.*"))
    assert (result.returncode, len(result.stdout.splitlines())) == (0, 7)
    assert "warning" not in result.stderr


@pytest.mark.parametrize("is_compressed", [False, True])
@pytest.mark.parametrize("max_file_size", [1000, 100_000, None], ids=["small", "large", "0.5.0"])
@pytest.mark.parametrize(
    ("first_time_ns", "expected_ids"),
    [
        (2000, [*range(400)]),
        # The first writer's last event follows the third writer's first time.
        (985, [*range(99), *range(100, 301), 99, *range(301, 400)]),
    ],
)
def test_unsynchronized_events_follow_the_previous_writer(
    tmp_path: Path,
    is_compressed: bool,
    max_file_size: int | None,
    first_time_ns: int,
    expected_ids: list[int],
) -> None:
    script = f"""
for event_ids in (range(100), range(100, 200), range(200, 400)):
    with curlew.StampWriter("feed", max_file_size={max_file_size}) as rotating_writer:
        for event_id in event_ids:
            time_ns = 10 * event_id + (1 if event_id < 100 else {first_time_ns} - 3000)
            stamp = None if 100 <= event_id < 300 else curlew.Stamp(time_ns, time_ns, time_ns)
            rotating_writer.append_stamp(stamp, event_id)
"""
    if max_file_size is not None:
        run_script(tmp_path, script)
    else:
        times_ns = [
            *range(1, 1000, 10),
            *[None] * 200,
            *range(first_time_ns, first_time_ns + 1000, 10),
        ]
        for number, event_ids in enumerate([range(100), range(100, 200), range(200, 400)]):
            file_times_ns = [times_ns[event_id] for event_id in event_ids]
            contents = encode_stamps(file_times_ns, 1 + number, number, first_id=event_ids[0])
            (tmp_path / f"feed.{number:08}").write_bytes(contents)
    paths = list(tmp_path.glob("feed.*"))
    for path in paths if is_compressed else []:
        path.write_bytes(gzip.compress(path.read_bytes()))

    def merge_slice(*options: str) -> list[int]:
        result = run_program("curlewctl", "merge", *options, *paths)
        # The events without a time happened between 991 and the third writer's first time.
        may_omit = any(
            option.startswith("--from=") and 991 < int(option[7:]) <= first_time_ns
            for option in options
        )
        assert (result.returncode, result.stderr.count("warning")) == (0, may_omit), result.stderr
        assert ("may belong in it" in result.stderr) == may_omit
        return [int(row["event_id"]) for row in csv.DictReader(result.stdout.splitlines())]

    assert merge_slice() == merge_slice("--from=0") == expected_ids
    for time_ns in (500, 985, 986, 991, 992, 2000, 2500):
        assert merge_slice(f"--to={time_ns}") + merge_slice(f"--from={time_ns}") == expected_ids


def test_changed_host_name_is_no_restart(tmp_path: Path) -> None:
    paths = write_series(tmp_path / "feed", "0.5.0", 1, 2)
    with paths[0].open("r+b") as file:
        os.pwrite(file.fileno(), b"earlier-name\0", BOOT_ID_OFFSET + 16)
    result = run_program("curlewctl", "merge", *paths)
    assert (result.returncode, "lacks" in result.stderr) == (0, False)
