"""A merger that is slow, blocked or dead delays neither a reader nor a peer."""

import json
import os
import random
import select
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import curlew
import pytest
from merger_server import serve_merger
from programs import PROGRAM_DIRECTORY, SOURCE_DIRECTORY, start_program, wait_until
from test_stream_changes import SECOND_NS, SLICE_NS, DirectoryStream, daemon_host, stream
from test_stream_deletion import find_slice_file, merge_one_file

__all__ = ["daemon_host", "stream"]


def stop_merged_stream(stream: DirectoryStream) -> None:
    """Leaves every slice up to the end of run_follow() on both mergers."""
    options = stream.merger_options
    for option in options:
        stream.merger_options = [option]
        stream.wait_for_states(["complete"] * 20)
    stream.merger_options = options
    stream.kill_process("merger0")
    stream.kill_process("merger1")


def store_first_slice(stream: DirectoryStream, output_name: str) -> None:
    """Runs a merger without peers until that slice is complete."""
    (stream.directory / "sources").write_text("a a\nb b\n")
    times = ["--from", stream.start_ns, "--to", stream.start_ns + SLICE_NS]
    result = stream.run_command("stream", "--sources=sources", "--output-dir", output_name, *times)
    assert result.returncode == 0, result.stderr


def store_large_slice(stream: DirectoryStream, event_gap_ns: int) -> None:
    generator = random.Random(1)
    with curlew.StampWriter(stream.directory / "a/feed.stamps") as writer:
        # Random identifiers take 8 bytes each after compression.
        for time_ns in range(stream.start_ns + 10**7, stream.start_ns + 49 * 10**7, event_gap_ns):
            stamp = curlew.Stamp(time_ns, time_ns - 100, time_ns + 100)
            writer.append_stamp(stamp, generator.getrandbits(64))
    stream.start_publishers()
    # Once the file is wholly indexed, the first revision has all of it, and so no layers follow.
    store_first_slice(stream, "scratch")
    stream.start_mergers()
    stop_merged_stream(stream)
    assert find_slice_file(stream, "merger0", "slice").stat().st_size > 4 << 20


@pytest.fixture
def large_slice_output(stream: DirectoryStream) -> str:
    """Stores a first slice of over 4 MiB on both mergers, and returns its rows."""
    store_large_slice(stream, 800)
    return stream.merge_files()


def has_new_status(stream: DirectoryStream, status: bytes) -> bool:
    return (stream.directory / "merger0/status").read_bytes() != status


def check_output(stream: DirectoryStream, expected: str, *merger_options: str) -> None:
    stream.merger_options = list(merger_options)
    result = stream.run_follow()
    is_equal = result.stdout == expected  # pytest would take minutes to compare them.
    assert (result.returncode, is_equal) == (0, True), result.stderr


def test_download_outlasts_its_timeout_while_bytes_arrive(
    stream: DirectoryStream, large_slice_output: str
) -> None:
    def send_slowly(_: str, body: bytes) -> Iterator[bytes]:
        for offset in range(0, len(body), 40_000):
            time.sleep(0.1 if offset > 0 else 0)
            yield body[offset : offset + 40_000]

    with serve_merger(stream.directory / "merger0") as server:
        server.split_body = send_slowly
        check_output(stream, large_slice_output, server.option)


def test_download_resumes_after_each_closed_connection(
    stream: DirectoryStream, large_slice_output: str
) -> None:
    path = find_slice_file(stream, "merger0", "slice")
    with serve_merger(stream.directory / "merger0") as server:
        server.split_body = lambda _, body: iter([body[:300_000]])
        check_output(stream, large_slice_output, server.option)
    assert server.count_sent_bytes(path.name) == path.stat().st_size


def test_download_changes_to_the_copy_of_a_faster_merger(
    stream: DirectoryStream, large_slice_output: str
) -> None:
    def send_data_slowly(path: str, body: bytes) -> Iterator[bytes]:
        size = 1 if path.endswith(".slice") else len(body)
        for offset in range(0, len(body), size):
            time.sleep(0.5 if offset > 0 else 0)
            yield body[offset : offset + size]

    with serve_merger(stream.directory / "merger0") as server:
        server.split_body = send_data_slowly
        check_output(stream, large_slice_output, server.option, "--merger=merger1")
    assert server.count_sent_bytes(".slice") > 0


def test_download_with_a_wrong_checksum_is_repeated_from_each_copy(
    stream: DirectoryStream, large_slice_output: str
) -> None:
    with find_slice_file(stream, "merger0", "slice").open("r+b") as file:
        file.seek(3 << 20)
        file.write(bytes(100))
    check_output(stream, large_slice_output, "--merger=merger0", "--merger=merger1")


def test_reader_of_a_part_of_a_slice_downloads_only_its_segments(stream: DirectoryStream) -> None:
    store_large_slice(stream, 140)  # Four segments.
    path = find_slice_file(stream, "merger0", "slice")

    def check_rows(begin_ms: int, end_ms: int, *merger_options: str) -> None:
        times = [
            f"--from={stream.start_ns + begin_ms * 10**6}",
            f"--to={stream.start_ns + end_ms * 10**6}",
        ]
        result = stream.run_command("follow", *merger_options, *times)
        is_equal = result.stdout == stream.run_command("merge", "a/feed.stamps", *times).stdout
        assert (result.returncode, is_equal) == (0, True), result.stderr

    with serve_merger(stream.directory / "merger0") as server:
        check_rows(1, 2, server.option)
        check_rows(249, 251, server.option)
    assert 0 < server.count_sent_bytes(path.name) < path.stat().st_size / 2
    # A segment, and then the directory, is damaged in the first copy.
    for offset in (path.stat().st_size // 2, path.stat().st_size - 20):
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(b"damage")
        check_rows(150, 310, "--merger=merger0", "--merger=merger1")


def test_reader_prefetches_manifests_and_data(stream: DirectoryStream) -> None:
    merge_one_file(stream)
    stop_merged_stream(stream)
    first_slice = stream.start_ns // SLICE_NS
    has_second_request = {suffix: threading.Event() for suffix in (".manifest", ".slice")}

    def send_second_slice_first(path: str, body: bytes) -> Iterator[bytes]:
        if event := has_second_request.get(Path(path).suffix):
            if f"/{first_slice + 1}." in path:
                event.set()
            event.wait(60)
        yield body

    with serve_merger(stream.directory / "merger0") as server:
        server.split_body = send_second_slice_first
        check_output(stream, stream.merge_files(), server.option)


def test_reader_does_not_wait_for_each_manifest_of_a_slow_merger(stream: DirectoryStream) -> None:
    stream.start_ns -= 600 * SECOND_NS
    stream.start_publishers()
    stream.start_mergers()
    arguments = ["--format=manifests", "--to", stream.start_ns + 600 * SECOND_NS]
    for option in stream.merger_options:
        assert stream.run_command("follow", option, *arguments).returncode == 0

    def withhold_manifests(path: str, body: bytes) -> Iterator[bytes]:
        if path.endswith(".manifest"):
            server.is_closed.wait()
        yield body

    # Even 16 timeouts at once would exceed the 60 s of run_command().
    with serve_merger(stream.directory / "merger0") as server:
        server.split_body = withhold_manifests
        result = stream.run_command("follow", server.option, "--merger=merger1", *arguments)
    assert (result.returncode, result.stdout.count("\n")) == (0, 1200)


def test_later_revision_of_a_slow_merger_is_reported(stream: DirectoryStream) -> None:
    merge_one_file(stream)
    stop_merged_stream(stream)
    shutil.copytree(stream.directory / "merger1", stream.directory / "stale")
    stream.start_mergers()
    stream.write_file("a/late.stamps", [stream.start_ns + 300_000_000])
    stream.merger_options = ["--merger=merger0"]
    wait_until(lambda: stream.read_manifests()[0]["event_count"] == 101, "the late event")
    has_output = threading.Event()

    def send_manifest_after_output(path: str, body: bytes) -> Iterator[bytes]:
        if path.endswith(".manifest"):
            has_output.wait(60)
        yield body

    with serve_merger(stream.directory / "merger0") as server:
        server.split_body = send_manifest_after_output
        with start_program(
            *("curlewctl", "follow", server.option, "--merger=stale", "--format=manifests"),
            *("--from", stream.start_ns),
            cwd=stream.directory,
            stdout=subprocess.PIPE,
        ) as reader:
            assert reader.stdout is not None
            assert json.loads(reader.stdout.readline())["event_count"] == 100
            has_output.set()
            revision = next(
                line for line in map(json.loads, reader.stdout) if line["replaces_earlier"]
            )
    assert (revision["from_ns"], revision["event_count"]) == (stream.start_ns, 101)


def test_reader_repeats_only_the_slices_that_it_read_without_a_merger(
    stream: DirectoryStream,
) -> None:
    merge_one_file(stream)
    stream.wait_for_states(["complete"] * 20)
    first_manifest = f"/{stream.start_ns // SLICE_NS}.manifest"
    is_down = threading.Event()

    def drop_responses(_: str, body: bytes) -> Iterator[bytes]:
        if not is_down.is_set():
            yield body

    with (
        serve_merger(stream.directory / "merger0") as server,
        start_program(
            *("curlewctl", "follow", server.option, "--merger=merger1", "--format=manifests"),
            cwd=stream.directory,
            stdout=subprocess.PIPE,
        ) as reader,
    ):

        def read_until(time_ns: int) -> int:
            """Returns the index of the last slice that was read."""
            assert reader.stdout is not None
            starts_ns = (json.loads(line)["from_ns"] for line in reader.stdout)
            return next(int(start_ns) for start_ns in starts_ns if start_ns > time_ns) // SLICE_NS

        server.split_body = drop_responses
        read_until(time.time_ns() + SECOND_NS)
        wait_until(lambda: server.count_sent_bytes(first_manifest), "the first manifest")
        is_down.set()
        skipped_slice = read_until(time.time_ns() + SECOND_NS)
        read_until(time.time_ns() + SECOND_NS)
        server.sent_parts.clear()
        is_down.clear()
        wait_until(lambda: server.count_sent_bytes(f"/{skipped_slice}.manifest"), "the slice")
    assert server.count_sent_bytes(first_manifest) == 0


def test_reader_takes_slices_that_expire_while_it_starts(stream: DirectoryStream) -> None:
    merge_one_file(stream)
    stop_merged_stream(stream)
    shutil.copytree(stream.directory / "merger0", stream.directory / "copy")
    stream.start_mergers("a a\nb b\n", "--retention=10s")
    arguments = ["--merger=merger0", "--from", stream.start_ns, "--to", stream.start_ns + 1]
    wait_until(lambda: stream.run_command("follow", *arguments).returncode == 2, "the expiry")
    stream.kill_process("merger0")
    lock = threading.Lock()

    def expire_slices_before_manifest(path: str, body: bytes) -> Iterator[bytes]:
        if path.endswith(".manifest"):
            with lock:
                if (status_path := stream.directory / "merger0/status").exists():
                    status_path.rename(stream.directory / "copy/status")
                    time.sleep(0.2)
        yield body

    with serve_merger(stream.directory / "copy") as server:
        server.split_body = expire_slices_before_manifest
        check_output(stream, stream.merge_files(), server.option)


def test_reader_reports_a_revision_that_was_stored_while_its_output_blocked(
    stream: DirectoryStream,
) -> None:
    stream.write_file("a/feed.stamps", [stream.start_ns + 10**8 + n * 1000 for n in range(50_000)])
    stream.start_publishers()
    stream.start_mergers()
    wait_until(stream.list_merged_files, "the file")
    with (
        serve_merger(stream.directory / "merger0") as server,
        start_program(
            *("curlewctl", "follow", server.option, "--to", stream.start_ns + SLICE_NS),
            stdout=subprocess.PIPE,
        ) as reader,
    ):
        assert reader.stdout is not None and len(reader.stdout.read(1000)) == 1000
        stream.write_file("a/late.stamps", [stream.start_ns + 10**7])
        wait_until(lambda: len(stream.list_merged_files()) == 2, "the late file")
        # A revision's manifest precedes the status that announces it, and a heartbeat follows that.
        for _ in range(4):
            status = (stream.directory / "merger0/status").read_bytes()
            wait_until(partial(has_new_status, stream, status), "a heartbeat")
        time.sleep(0.5)  # The reader trusts a status that is younger.
        reader.stdout.read()
        assert reader.wait(60) == 1


def test_directory_that_blocks_stops_neither_a_reader_nor_a_peer(stream: DirectoryStream) -> None:
    stream.write_file("a/feed.stamps", [stream.start_ns + n * 10**8 for n in range(1, 99)])
    (stream.directory / "merger1").mkdir()
    os.mkfifo(stream.directory / "merger1/status")  # open(2) blocks.
    stream.start_publishers()
    # Without stored settings, past slices would wait for the peer.
    store_first_slice(stream, "merger0")
    options = ["--sources=sources", "--output-dir=merger0", "--index=0", *stream.merger_options]
    stream.start_command("merger0", "stream", *options)
    stream.wait_for_output(stream.merge_files())
    stream.processes["merger0"].terminate()
    assert stream.processes["merger0"].wait(60) == 0


def test_subprocess_of_follow_stream_exits_with_its_application(stream: DirectoryStream) -> None:
    end_ns = stream.start_ns + SLICE_NS
    stream.start_publishers()
    store_first_slice(stream, "merger")
    script = (
        "import curlew, sys\n"
        "for batch in curlew.follow_stream('merger', curlewctl=sys.argv[1]):\n"
        "    print(batch.slice.to_ns, flush=True)"
    )
    with start_program(
        *(sys.executable, "-Bc", script, PROGRAM_DIRECTORY / "curlewctl"),
        cwd=stream.directory,
        env=os.environ | {"PYTHONPATH": str(SOURCE_DIRECTORY / "python")},
        stdout=subprocess.PIPE,
    ) as application:
        assert application.stdout is not None and int(application.stdout.readline()) == end_ns
        children_path = Path(f"/proc/{application.pid}/task/{application.pid}/children")
        with open(os.pidfd_open(int(children_path.read_text())), "rb", buffering=0) as child:
            application.terminate()
            application.wait()
            assert select.select([child], [], [], 60)[0]
