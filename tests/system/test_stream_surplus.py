"""A merger frees a copy only if the mergers that must keep the slice have it."""

import time

import pytest
from programs import wait_until
from test_stream_changes import SLICE_NS, DirectoryStream, daemon_host, stream

__all__ = ["daemon_host", "stream"]

SLICE_COUNT = 18


def list_stored_slices(stream: DirectoryStream, index: int, suffix: str = "manifest") -> set[int]:
    paths = (stream.directory / f"merger{index}").glob(f"slices/*/*.{suffix}")
    offsets = {int(path.name.split(".")[0]) - stream.start_ns // SLICE_NS for path in paths}
    return offsets & set(range(SLICE_COUNT))


def count_copies(stream: DirectoryStream, suffix: str = "manifest") -> list[int]:
    stored = [list_stored_slices(stream, index, suffix) for index in range(3)]
    return [sum(offset in slices for slices in stored) for offset in range(SLICE_COUNT)]


@pytest.fixture
def isolated_stream(stream: DirectoryStream) -> DirectoryStream:
    """Merger 0 has stored all slices by itself, and the host has deleted its file."""
    stream.write_file("a/feed.stamps", [stream.start_ns + n * 10**8 for n in range(1, 89)])
    stream.start_publishers()
    stream.merger_options = ["--merger=merger0"]
    stream.start_merger(0)
    wait_until(lambda: stream.list_merged_files("--copies=1"), "the file")
    stream.wait_for_states(["complete"] * 20)
    stream.kill_process("merger0")
    (stream.directory / "a/feed.stamps").unlink()
    stream.merger_options = [f"--merger=merger{index}" for index in range(3)]
    return stream


def test_extra_copies_go_once_both_preferred_mergers_have_them(
    isolated_stream: DirectoryStream,
) -> None:
    stream = isolated_stream
    for index in (0, 1):
        stream.start_merger(index)
    wait_until(lambda: len(list_stored_slices(stream, 1)) >= 6, "the copies of merger 1")
    assert len(list_stored_slices(stream, 0)) == SLICE_COUNT
    stream.start_merger(2)
    for suffix in ("manifest", "slice"):
        wait_until(
            lambda suffix=suffix: count_copies(stream, suffix) == [2] * SLICE_COUNT, "two copies"
        )
    assert len(list_stored_slices(stream, 0)) == SLICE_COUNT * 2 // 3
    stream.kill_process("merger0")
    stream.merger_options.remove("--merger=merger0")
    assert stream.run_follow("--no-header").stdout.count("feed.stamps") == 88


def test_extra_copy_stays_while_a_preferred_merger_has_a_truncated_file(
    isolated_stream: DirectoryStream,
) -> None:
    stream = isolated_stream
    # With three copies, nothing is removed.
    for index in range(3):
        stream.start_merger(index, "a a\nb b\n", "--copies=3")
    wait_until(lambda: count_copies(stream) == [3] * SLICE_COUNT, "three copies")
    stream.kill_process("merger0")
    for index in (1, 2):
        stream.start_merger(index)
    wait_until(lambda: stream.run_follow().returncode == 0, "the restart")
    status_paths = [stream.directory / f"merger{index}/status" for index in (1, 2)]
    for path in status_paths * 2:
        status = path.read_bytes()
        wait_until(lambda path=path, status=status: path.read_bytes() != status, "a heartbeat")
    for index in (1, 2):
        stream.kill_process(f"merger{index}")
    # Mergers 1 and 2 are the preferred ones of these slices.
    first_index = stream.start_ns // SLICE_NS
    offsets = [n for n in range(SLICE_COUNT) if (first_index + n) % 6 in (1, 5)]
    index = first_index + offsets[0]
    for path in (stream.directory / "merger1").glob(f"slices/*/{index}.*.slice"):
        path.write_bytes(path.read_bytes()[:-1])
    stream.start_merger(0)
    expected = set(range(SLICE_COUNT)) - set(offsets[1:])
    wait_until(lambda: list_stored_slices(stream, 0) == expected, "the removal of the others")


def test_expired_group_stays_until_the_longer_retention_has_its_copies(
    stream: DirectoryStream,
) -> None:
    stream.start_ns -= 1200 * SLICE_NS
    stream.write_file("a/feed.stamps", [stream.start_ns + n * 10**8 for n in range(1, 89)])
    stream.start_publishers()
    stream.start_mergers("a a\nb b\n", "--copies=1")
    wait_until(lambda: stream.list_merged_files("--copies=1"), "the file")
    (stream.directory / "a/feed.stamps").unlink()
    stream.kill_process("merger0")
    stream.start_merger(1, "a a\nb b\n", "--copies=1", "--retention=10s")
    # A start applies the retention before its first job.
    path = stream.directory / "merger1/slices"
    first_index = time.time_ns() // SLICE_NS + 2
    wait_until(
        lambda: any(int(file.stem) >= first_index for file in path.glob("*/*.manifest")),
        "a new slice",
    )
    assert len(list_stored_slices(stream, 1)) == SLICE_COUNT // 2
    stream.start_merger(0, "a a\nb b\n", "--copies=1")
    wait_until(lambda: not list_stored_slices(stream, 1), "the removal of the group")
    assert stream.run_follow("--no-header").stdout.count("feed.stamps") == 88
