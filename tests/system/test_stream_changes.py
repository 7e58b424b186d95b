"""Tests the deletion of stamp files, changed source lists, odd times and lying sources."""

import contextlib
import json
import os
import random
import struct
import subprocess
import time
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import curlew
import pytest
from curlew_daemon import Host, start_local_servers
from programs import Process, run_program, start_program, stop_process, wait_until
from scripted_server import ScriptedServer

SECOND_NS = 10**9
SLICE_NS = 500_000_000
U64_OFFSETS = (16, 24, 32, 40, 48, 56, 72, 80, 88, 96)  # In a block header.


class DirectoryStream(contextlib.ExitStack):
    """Two hosts and two mergers that share a file system. The stream starts 20 s ago."""

    def __init__(self, directory: Path, runtime_directory: Path) -> None:
        super().__init__()
        self.directory = directory
        self.runtime_directory = runtime_directory
        self.start_ns = (time.time_ns() // SECOND_NS - 20) * SECOND_NS
        self.processes: dict[str, Process] = {}
        self.merger_options = ["--merger=merger0", "--merger=merger1"]
        for host in ("a", "b"):
            (directory / host).mkdir()

    def start_command(self, name: str, *arguments: object) -> None:
        if name in self.processes:
            self.kill_process(name)
        self.processes[name] = self.enter_context(
            start_program("curlewctl", *arguments, cwd=self.directory)
        )

    def kill_process(self, name: str) -> None:
        assert self.processes[name].poll() is None, f"{name} has exited"
        stop_process(self.processes.pop(name))

    def start_publishers(self, hosts: str = "ab") -> None:
        for host in hosts:
            options = ["--runtime-dir", self.runtime_directory]
            self.start_command(host, *options, "publish", host, "--since=2020-01-01")

    def start_merger(
        self,
        index: int,
        sources: str = "a a\nb b\n",
        *arguments: object,
        takeover_timeout: str = "1h",
    ) -> None:
        (self.directory / f"sources{index}").write_text(sources)
        position = self.merger_options.index(f"--merger=merger{index}")
        self.start_command(
            *(f"merger{index}", "stream", f"--sources=sources{index}", "--threads=2"),
            *(f"--output-dir=merger{index}", f"--index={position}", "--from", self.start_ns),
            *(*self.merger_options, f"--takeover-timeout={takeover_timeout}", *arguments),
        )

    def start_mergers(self, sources: str = "a a\nb b\n", *arguments: object) -> None:
        for index in range(2):
            self.start_merger(index, sources, *arguments)

    def remove_mergers(self) -> None:
        for name in ("merger0", "merger1"):
            self.kill_process(name)
            (self.directory / name).rename(self.directory / f"old-{name}")

    def write_file(self, name: str, times_ns: list[int], bound_ns: int = 20_000) -> None:
        with curlew.StampWriter(self.directory / name) as writer:
            for event_id, time_ns in enumerate(times_ns):
                stamp = curlew.Stamp(time_ns, time_ns - bound_ns, time_ns + bound_ns)
                writer.append_stamp(stamp, event_id)
                if event_id % 10 == 0:
                    writer.flush()

    def run_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return run_program("curlewctl", *arguments, cwd=self.directory, timeout=60)

    def run_follow(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        end_ns = self.start_ns + 10 * SECOND_NS
        return self.run_command("follow", *self.merger_options, "--to", end_ns, *arguments)

    def read_manifests(self) -> list[Any]:
        lines = self.run_follow("--sealed", "--format=manifests").stdout.splitlines()
        return list({manifest["from_ns"]: manifest for manifest in map(json.loads, lines)}.values())

    def wait_for_states(self, states: list[str]) -> None:
        wait_until(
            lambda: [manifest["state"] for manifest in self.read_manifests()] == states, str(states)
        )

    def merge_files(self) -> str:
        paths = [path.relative_to(self.directory) for path in self.directory.glob("?/*.stamps")]
        end_ns = self.start_ns + 10 * SECOND_NS
        return self.run_command("merge", "--from", self.start_ns, "--to", end_ns, *paths).stdout

    def wait_for_output(self, expected: str) -> None:
        wait_until(lambda: self.run_follow().stdout == expected, "the batch merge's output")

    def list_merged_files(self, *arguments: object, is_polled: bool = True) -> list[str]:
        """A caller that polls may run before a merger's first status."""
        result = self.run_command(
            "list-merged", "a", "--source=a", *self.merger_options, *arguments
        )
        is_merger_starting = result.returncode == 1 and "status does not exist" in result.stderr
        assert result.returncode == 0 or (is_polled and is_merger_starting), result.stderr
        return result.stdout.splitlines()


@pytest.fixture(scope="module")
def daemon_host(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Host]:
    with start_local_servers(1) as addresses:
        host = Host(tmp_path_factory.mktemp("clock"), addresses)
        with host.start_daemon():
            host.wait_for_quorum()
            yield host


@pytest.fixture
def stream(tmp_path: Path, daemon_host: Host) -> Iterator[DirectoryStream]:
    with DirectoryStream(tmp_path, daemon_host.runtime_directory) as new_stream:
        yield new_stream


def test_file_is_kept_until_the_adjacent_slice_has_its_late_event(stream: DirectoryStream) -> None:
    boundary_ns = stream.start_ns + SLICE_NS  # Merger 1 owns the slice from there.
    stream.write_file("b/early.stamps", [boundary_ns + 5000])
    stream.start_publishers()
    stream.start_mergers()
    stream.wait_for_states(["complete"] * 20)
    stream.kill_process("merger1")
    stream.write_file("a/late.stamps", [boundary_ns - 5000])
    wait_until(lambda: stream.read_manifests()[0]["event_count"], "the late event")
    assert stream.list_merged_files("--copies=1", is_polled=False) == []
    stream.start_merger(1)
    wait_until(stream.list_merged_files, "the file")
    expected = stream.merge_files()
    assert expected.count(".stamps,1") == 2
    (stream.directory / "a/late.stamps").unlink()
    stream.wait_for_output(expected)


def test_file_is_kept_until_the_publisher_has_left_it(stream: DirectoryStream) -> None:
    stream.start_publishers()
    stream.start_mergers()
    clock = curlew.Clock(stream.runtime_directory)
    with curlew.StampWriter(stream.directory / "a/idle.stamps") as writer:
        writer.append_event(clock, 0)
        end_ns = time.time_ns() + SECOND_NS
        assert stream.run_command("follow", *stream.merger_options, "--to", end_ns).returncode == 0
        stream.kill_process("a")
    assert stream.list_merged_files("--copies=1", is_polled=False) == []
    stream.start_publishers("a")
    wait_until(stream.list_merged_files, "the file")
    stream.kill_process("a")
    (stream.directory / "a/idle.stamps").unlink()
    stream.start_publishers("a")
    end_ns = time.time_ns() + SECOND_NS
    assert stream.run_command("follow", *stream.merger_options, "--to", end_ns).returncode == 0


@pytest.mark.parametrize("has_empty_disk", [False, True])
def test_restarted_merger_rejects_a_host_that_was_rolled_back(
    stream: DirectoryStream, has_empty_disk: bool
) -> None:
    def follow_until(end_ns: int, *arguments: object) -> subprocess.CompletedProcess[str]:
        return stream.run_command("follow", *stream.merger_options, "--to", end_ns, *arguments)

    listing, snapshot = stream.directory / "a/curlew-index/listing", stream.directory / "snapshot"
    stream.start_publishers()
    stream.start_mergers()
    stream.wait_for_states(["complete"] * 20)
    stream.kill_process("a")
    snapshot.hardlink_to(listing)  # A snapshot of the block device preserves the inode.
    stream.start_publishers("a")
    assert follow_until(time.time_ns() + 2 * SECOND_NS).returncode == 0
    for name in ("merger0", "merger1", "a"):
        stream.kill_process(name)
    lost_ns = (time.time_ns() // SECOND_NS + 1) * SECOND_NS  # Merger 0 owns its slice.
    snapshot.replace(listing)
    if has_empty_disk:
        (stream.directory / "merger0").rename(stream.directory / "old-merger0")
    stream.start_publishers("a")
    wait_until(lambda: time.time_ns() > lost_ns + 4 * SECOND_NS, "higher sequence numbers")
    for index in (0, 1):
        stream.start_merger(index)
        options = ["--from", lost_ns + index * SLICE_NS, "--sealed", "--format=manifests"]
        lines = follow_until(lost_ns + (index + 1) * SLICE_NS, *options).stdout.splitlines()
        assert json.loads(lines[-1])["missing_sources"] == ["a"]
    stream.kill_process("a")
    listing.parent.rename(stream.directory / "old-index")
    stream.start_command("a", "--runtime-dir", stream.runtime_directory, "publish", "a")
    result = follow_until(lost_ns + SLICE_NS, "--from", lost_ns)
    assert result.returncode == 1
    assert "no longer have its events: a;" in result.stderr


def test_file_that_is_renamed_during_the_check_is_listed_by_its_new_name(
    stream: DirectoryStream,
) -> None:
    stream.write_file("a/feed.00000000.stamps", [stream.start_ns + 100_000_000])
    stream.start_publishers()
    stream.start_mergers()
    wait_until(stream.list_merged_files, "the file")
    for name in ("a", "merger0", "merger1"):
        stream.kill_process(name)
    final_path = stream.directory / "a/feed.00000000.stamps"
    open_path = final_path.rename(final_path.with_suffix(".open.stamps"))
    # The command scans the files, and then blocks on this pipe.
    (stream.directory / "merger0/status").unlink()
    os.mkfifo(stream.directory / "merger0/status")
    arguments = ["list-merged", "a", "--source=a", "--copies=1", *stream.merger_options]
    with start_program(
        "curlewctl", *arguments, cwd=stream.directory, stdout=subprocess.PIPE
    ) as command:
        with (stream.directory / "merger0/status").open("wb") as pipe:
            open_path.rename(final_path)
            Path(pipe.name).unlink()
        assert command.communicate(timeout=60)[0] == "a/feed.00000000.stamps\n"


def test_two_locations_of_one_merger_are_not_two_copies(stream: DirectoryStream) -> None:
    stream.write_file("a/feed.stamps", [stream.start_ns + 100_000_000])
    stream.start_publishers()
    stream.start_mergers()
    wait_until(stream.list_merged_files, "the file")
    locations = ["--merger=merger0", "--merger=./merger0"]
    result = stream.run_command("list-merged", "a", "--source=a", *locations)
    assert (result.returncode, result.stdout) == (2, "")
    assert "two --merger options lead to merger 0" in result.stderr


def test_file_with_an_event_from_before_the_retention_is_kept(stream: DirectoryStream) -> None:
    stream.start_publishers()
    stream.start_mergers("a a\nb b\n", "--retention=15s")
    wait_until(lambda: stream.run_follow("--from", stream.start_ns).returncode == 2, "the expiry")
    stream.write_file("a/old.stamps", [stream.start_ns, time.time_ns() - SECOND_NS])
    stream.write_file("a/recent.stamps", [time.time_ns() - SECOND_NS])
    assert wait_until(stream.list_merged_files, "a file") == ["a/recent.stamps"]


def test_file_that_is_archived_too_early_is_a_gap_until_it_returns(stream: DirectoryStream) -> None:
    stream.write_file("a/remaining.stamps", [stream.start_ns + 100_000_000])
    stream.write_file("a/moved.stamps", [stream.start_ns + 200_000_000])
    expected = stream.merge_files()
    stream.start_publishers()
    wait_until((stream.directory / "a/curlew-index/checkpoint").exists, "the index")
    (stream.directory / "a/moved.stamps").rename(stream.directory / "archived")
    stream.start_mergers()
    stream.wait_for_states(["gap"] + ["complete"] * 19)
    assert stream.run_follow("--accept-gaps").stdout.count("remaining.stamps") == 1
    (stream.directory / "archived").rename(stream.directory / "a/moved.stamps")
    stream.wait_for_output(expected)


def test_slices_of_deleted_files_survive_the_replacement_of_every_merger(
    stream: DirectoryStream,
) -> None:
    stream.write_file("a/feed.stamps", [stream.start_ns + index * 10**8 for index in range(100)])
    expected = stream.merge_files()
    stream.start_publishers()
    stream.start_mergers()
    wait_until(stream.list_merged_files, "the file")
    (stream.directory / "a/feed.stamps").unlink()
    for numbers in ([0, 1, 2], [1, 2], [3, 2, 1], [3, 2]):
        for name in [name for name in stream.processes if name.startswith("merger")]:
            stream.kill_process(name)
        stream.merger_options = [f"--merger=merger{number}" for number in numbers]
        for number in numbers:
            stream.start_merger(number)
        stream.wait_for_output(expected)
        if len(numbers) == 2:
            for option in stream.merger_options:
                stream.merger_options = [option]
                stream.wait_for_output(expected)


def test_reader_reports_further_events_of_a_slice_that_has_lost_others(
    stream: DirectoryStream,
) -> None:
    stream.write_file("a/lost.stamps", [stream.start_ns + 100_000_000])
    stream.start_publishers()
    stream.start_mergers()
    output_path = stream.directory / "output"
    with (
        output_path.open("w") as output,
        start_program(
            "curlewctl",
            "follow",
            *stream.merger_options,
            cwd=stream.directory,
            stdout=output,
            stderr=output,
        ),
    ):
        wait_until(lambda: "a/lost.stamps" in output_path.read_text(), "the event")
        (stream.directory / "a/lost.stamps").unlink()
        stream.remove_mergers()
        stream.write_file("b/late.stamps", [stream.start_ns + 200_000_000])
        stream.start_mergers()
        message = "with 1 further event. It may have lost events of a."
        wait_until(lambda: message in output_path.read_text(), "the message")


@pytest.mark.parametrize("offset_s", [-3600, 3600])
def test_host_whose_clock_was_far_off_is_awaited_after_its_correction(
    stream: DirectoryStream, offset_s: int
) -> None:
    (stream.directory / "clock").mkdir()
    with ScriptedServer() as server:
        server.offset_ns = offset_s * SECOND_NS
        host = Host(stream.directory / "clock", [server.address])
        with host.start_daemon():
            host.wait_for_quorum()
            options = ["--runtime-dir", host.runtime_directory]
            stream.start_command("a", *options, "publish", "a", "--since=2020-01-01")
            stream.start_publishers("b")
            stream.start_mergers()
            stream.wait_for_states(["complete" if offset_s > 0 else "sealed"] * 20)
    stream.start_publishers("a")
    stream.write_file("a/late.stamps", [stream.start_ns + 100_000_000])
    stream.wait_for_output(stream.merge_files())
    stream.kill_process("a")
    stream.start_ns = time.time_ns() // SLICE_NS * SLICE_NS - 7 * SECOND_NS
    assert stream.read_manifests()[-1]["missing_sources"] == ["a"]


def test_removal_of_a_lost_host_ends_the_wait_for_it(stream: DirectoryStream) -> None:
    stream.start_publishers("a")
    stream.start_mergers()
    stream.wait_for_states(["sealed"] * 20)
    stream.start_mergers(f"a a\nb b to={stream.start_ns + SECOND_NS}\n")
    # The third slice has no event of b, but one at its start could overlap b's last one.
    stream.wait_for_states(["sealed"] * 3 + ["complete"] * 17)
    stream.start_mergers("a a\n")
    stream.wait_for_states(["gap"] * 2 + ["complete"] * 18)
    assert stream.run_follow("--accept-gaps").returncode == 0


@pytest.mark.parametrize("outdated_line", ["", "b b from=2100-01-01\n"])
def test_merger_with_an_outdated_list_calls_no_slice_complete(
    stream: DirectoryStream, outdated_line: str
) -> None:
    stream.write_file("b/feed.stamps", [stream.start_ns + index * SLICE_NS for index in range(20)])
    stream.start_publishers()
    stream.start_merger(0)
    wait_until((stream.directory / "merger0/status").exists, "the first status")
    stream.start_merger(1, "a a\n" + outdated_line)
    assert [manifest["missing_sources"] for manifest in stream.read_manifests()[1::2]] == [
        ["b"]
    ] * 10
    stream.start_merger(1, "a a\nb b from=2020-01-01\n")
    stream.wait_for_output(stream.merge_files())


@pytest.mark.parametrize("absurd_ns", [-(2**63) + 10**6, -1, 0, 2**62, 2**63 - 10**6])
def test_event_with_an_absurd_time_changes_no_slice_and_keeps_its_file(
    stream: DirectoryStream, absurd_ns: int
) -> None:
    times_ns = [stream.start_ns + index * 99_999_000 for index in range(100)]
    stream.write_file("a/absurd.stamps", [*times_ns[:50], absurd_ns, *times_ns[50:]])
    stream.write_file("a/normal.stamps", times_ns[::3])
    stream.start_publishers()
    stream.start_mergers()
    expected = stream.merge_files()
    assert expected.count("\n") == 135
    stream.wait_for_output(expected)
    assert wait_until(stream.list_merged_files, "a file") == ["a/normal.stamps"]


def test_file_that_loses_its_clock_identifier_differs_only_in_earlier_flags(
    stream: DirectoryStream,
) -> None:
    stream.start_publishers()
    stream.start_mergers()
    clock = curlew.Clock(stream.runtime_directory)
    with curlew.StampWriter(stream.directory / "a/mixed.stamps") as writer:
        stream.start_ns = time.time_ns() // SLICE_NS * SLICE_NS - 8 * SECOND_NS
        for event_id in range(100):
            writer.append_event(clock, event_id)
        assert stream.run_command("follow", *stream.merger_options, "--to=now").returncode == 0
        stream.run_command("follow", *stream.merger_options, "--to", time.time_ns() + SECOND_NS)
        now_ns = time.time_ns()
        writer.append_stamp(curlew.Stamp(now_ns, now_ns - 1, now_ns + 1), 100)
    streamed, merged = (
        [line.split(",") for line in output.splitlines()[1:101]]
        for output in (stream.run_follow().stdout, stream.merge_files())
    )
    assert [row[:5] for row in streamed] == [row[:5] for row in merged]
    assert {row[5] for row in streamed} == {"0"}
    assert "1" in {row[5] for row in merged}


def falsify_blocks(data: bytearray, generator: random.Random) -> None:
    """Changes the times and totals in block headers, and gives them valid checksums."""
    offset = 128
    while offset < len(data):
        if generator.random() < 0.3:
            field_offset, size = generator.choice(
                [(10, 2), (64, 4), *((n, 8) for n in U64_OFFSETS)]
            )
            old = int.from_bytes(data[offset + field_offset :][:size], "little")
            new = generator.choice([0, 1, -1, 2**63, 2**63 - 1, old + 1, old - SECOND_NS, old // 2])
            start = offset + field_offset
            data[start : start + size] = (new % 256**size).to_bytes(size, "little")
            data[offset + 4 : offset + 8] = bytes(4)
            suffix = struct.pack("<Q4s4x", offset, data[12:16])
            checksum = zlib.crc32(data[offset : offset + 112] + suffix)
            struct.pack_into("<I", data, offset + 4, checksum)
        offset += 112 + struct.unpack_from("<I", data, offset + 12)[0]


@pytest.mark.parametrize("seed", range(3))
def test_false_block_headers_stop_no_merger_and_affect_no_other_source(
    stream: DirectoryStream, seed: int
) -> None:
    generator = random.Random(seed)

    def draw_times() -> list[int]:
        return [stream.start_ns + generator.randrange(3 * SECOND_NS) for _ in range(100)]

    stream.write_file("a/feed.stamps", draw_times())
    expected = [line.split(",")[:5] for line in stream.merge_files().splitlines()[1:]]
    for index in range(30):
        times_ns = sorted(draw_times()) if index % 2 else draw_times()
        stream.write_file(f"b/{index}.stamps", times_ns, generator.choice([1, 10**6, 10**9]))
    stream.start_publishers()
    stream.start_mergers()
    stream.wait_for_states(["complete"] * 20)
    stream.kill_process("b")
    for path in sorted(stream.directory.glob("b/*.stamps")):
        falsify_blocks(data := bytearray(path.read_bytes()), generator)
        path.write_bytes(data)
    stream.remove_mergers()
    stream.start_mergers()
    rows = [line.split(",") for line in stream.run_follow("--sealed").stdout.splitlines()[1:]]
    assert [row[:5] for row in rows if row[4].startswith("a/")] == expected
    assert [int(row[0]) for row in rows if row[0]] == sorted(int(row[0]) for row in rows if row[0])
    for name in list(stream.processes):
        stream.kill_process(name)
