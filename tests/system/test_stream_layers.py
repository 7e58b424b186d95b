"""A revision stores and copies only its late events, and readers print the batch merge."""

import os
import random
from pathlib import Path

import curlew
import pytest
from programs import wait_until
from test_stream_changes import SLICE_NS, DirectoryStream, daemon_host, stream
from test_stream_deletion import list_slice_files

__all__ = ["daemon_host", "stream"]

MERGERS = ("merger0", "merger1")
# Random identifiers take 8 bytes, so these exceed the 8 MiB from which a layer counts as large.
LARGE_EVENT_COUNT = 1_000_000


def merge_base(stream: DirectoryStream, event_count: int) -> list[Path]:
    """Returns each merger's largest file of the first slice. The owner's is the first."""
    generator = random.Random(event_count)
    with curlew.StampWriter(stream.directory / "a/feed.stamps") as writer:
        for index in range(event_count):
            time_ns = stream.start_ns + 10_000_000 + index * 400_000_000 // event_count
            stamp = curlew.Stamp(time_ns, time_ns - 100, time_ns + 100)
            writer.append_stamp(stamp, generator.getrandbits(64))
    stream.start_publishers()
    stream.start_mergers()
    wait_until(stream.list_merged_files, "two copies")
    paths = [
        max(list_slice_files(stream, merger, "slice"), key=os.path.getsize) for merger in MERGERS
    ]
    return paths if stream.start_ns // SLICE_NS % 2 == 0 else paths[::-1]


def add_late_event(stream: DirectoryStream, name: str, offset_ns: int = 210_000_050) -> None:
    """Returns once both mergers have it."""
    stream.write_file(f"a/{name}.stamps", [stream.start_ns + offset_ns])
    wait_until(lambda: f"a/{name}.stamps" in stream.list_merged_files(), "two copies")


def expect_batch_output(stream: DirectoryStream, mergers: tuple[str, ...] = MERGERS) -> None:
    expected = stream.merge_files()
    for merger in mergers:
        result = stream.run_command(
            "follow", f"--merger={merger}", "--to", stream.start_ns + SLICE_NS
        )
        is_equal = result.stdout == expected
        assert is_equal, result.stderr
    manifest = stream.read_manifests()[0]
    assert manifest["event_count"] == expected.count("\n") - 1
    assert manifest["uncertain_count"] == expected.count(".stamps,1")


def damage_file(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(b"damage")


def test_revisions_keep_the_base_file_of_each_copy(stream: DirectoryStream) -> None:
    paths = merge_base(stream, 20_000)
    inodes = [path.stat().st_ino for path in paths]
    for index in range(4):
        add_late_event(stream, f"late{index}", 100_000_000 * (index + 1))
        expect_batch_output(stream)
    assert [path.stat().st_ino for path in paths] == inodes
    for merger in MERGERS:
        sizes = sorted(path.stat().st_size for path in list_slice_files(stream, merger, "slice"))
        assert 2 <= len(sizes) <= 3
        assert sum(sizes[:-1]) < sizes[-1] / 50


@pytest.mark.parametrize(
    ("event_count", "index"), [(20_000, 0), (20_000, 1), (LARGE_EVENT_COUNT, 0)]
)
def test_revision_repairs_a_damaged_base_from_the_other_copy(
    stream: DirectoryStream, event_count: int, index: int
) -> None:
    paths = merge_base(stream, event_count)
    assert (paths[index].stat().st_size > 8 << 20) == (event_count == LARGE_EVENT_COUNT)
    archived_path = (stream.directory / "a/feed.stamps").rename(stream.directory / "archived")
    damage_file(paths[index], 1000)
    add_late_event(stream, "late")
    assert paths[0].read_bytes() == paths[1].read_bytes()
    for name in list(stream.processes):
        stream.kill_process(name)
    archived_path.rename(stream.directory / "a/feed.stamps")
    expect_batch_output(stream)


@pytest.mark.parametrize("indexes", [(0,), (1,), (0, 1)])
def test_revision_repairs_a_segment_that_it_does_not_decode(
    stream: DirectoryStream, indexes: tuple[int, ...]
) -> None:
    paths = merge_base(stream, 1_300_000)
    for index in indexes:
        damage_file(paths[index], 1000)
    # The first segment has 2^20 events, and ends before this one.
    add_late_event(stream, "late", 400_000_050)
    for name in list(stream.processes):
        stream.kill_process(name)
    expect_batch_output(stream)


def test_restart_replaces_a_layer_that_has_grown(stream: DirectoryStream) -> None:
    paths = merge_base(stream, 20_000)
    size = paths[1].stat().st_size
    for merger in MERGERS:
        stream.kill_process(merger)
    damage_file(paths[1], size)
    stream.start_mergers()
    wait_until(lambda: paths[1].stat().st_size == size, "the repair")
    expect_batch_output(stream)


def test_copy_without_its_lower_layer_does_not_count(stream: DirectoryStream) -> None:
    paths = merge_base(stream, 20_000)
    add_late_event(stream, "late")
    stream.kill_process(paths[1].parents[2].name)
    os.truncate(paths[1], 1000)
    result = stream.run_command("list-merged", "a", "--source=a", *stream.merger_options)
    assert (result.returncode, result.stdout) == (1, "")
    assert paths[1].name in result.stderr


@pytest.mark.parametrize("fault", ["deleted_top", "damaged_top", "one_layer_each"])
def test_lost_layer_loses_no_event_of_the_others(stream: DirectoryStream, fault: str) -> None:
    base_paths = merge_base(stream, 20_000)
    add_late_event(stream, "late")
    archived_path = (stream.directory / "a/feed.stamps").rename(stream.directory / "archived")
    for index, base_path in enumerate(base_paths):
        merger = base_path.parents[2].name
        stream.kill_process(merger)
        (top_path,) = set(list_slice_files(stream, merger, "slice")) - {base_path}
        if fault == "damaged_top":
            damage_file(top_path, 20)
        else:
            (base_path if fault == "one_layer_each" and index == 0 else top_path).unlink()
    stream.start_mergers()
    stream.write_file("a/later.stamps", [stream.start_ns + 300_000_000])
    wait_until(lambda: stream.read_manifests()[0]["event_count"] == 20_002, "all events")
    stream.kill_process("a")
    archived_path.rename(stream.directory / "a/feed.stamps")
    stream.wait_for_output(stream.merge_files())
