"""A host's losses reach the readers, and its counter events have one time everywhere."""

import contextlib
import csv
import io
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import curlew
import pytest
from curlew_daemon import Host, start_local_servers
from namespaces import requires_mount_namespace
from open_bug import expect_open_bug
from programs import build_command, run_program, start_program, stop_process, wait_until
from test_containers import make_boot_prefix
from test_stream_changes import SECOND_NS, DirectoryStream, daemon_host, stream
from test_stream_reboot import WRITER_SCRIPT as UNCLOSED_WRITER_SCRIPT
from test_upgrade import RELEASE_DIRECTORY, requires_releases

__all__ = ["daemon_host", "stream"]

PREVIOUS_RELEASE = RELEASE_DIRECTORY / "0.6.0"
# For each line, it appends an event at that time. A clock without a page gives counter events.
WRITER_SCRIPT = """
import curlew, sys
clock = curlew.Clock(sys.argv[1])
with curlew.StampWriter(sys.argv[2], max_file_size=168) as writer:
    for event_id, line in enumerate(sys.stdin):
        if time_ns := int(line):
            writer.append_stamp(curlew.Stamp(time_ns, time_ns - 9, time_ns + 9), event_id)
        else:
            writer.append_event(clock, event_id)
        writer.flush()
        print(flush=True)
"""


def start_idle_stream(stream: DirectoryStream) -> None:
    stream.start_publishers()
    stream.start_mergers()
    stream.wait_for_states(["complete"] * 20)


def list_event_times(text: str) -> list[str]:
    return [row["time_ns"] or row["estimate_ns"] for row in csv.DictReader(io.StringIO(text))]


def follow_to_the_present(stream: DirectoryStream) -> subprocess.CompletedProcess[str]:
    return stream.run_command("follow", *stream.merger_options, "--to", time.time_ns())


def read_last_time_ns(path: Path) -> int:
    times_ns = list_event_times(run_program("curlewctl", "merge", path).stdout)
    return int(times_ns[-1]) if times_ns else 0


def read_sealed_events(stream: DirectoryStream) -> str:
    arguments = [*stream.merger_options, "--sealed", "--to", time.time_ns()]
    return stream.run_command("follow", *arguments).stdout


def test_truncated_file_is_a_gap_and_is_kept_until_it_is_restored(stream: DirectoryStream) -> None:
    start_idle_stream(stream)
    stream.kill_process("a")
    stream.write_file("a/feed.stamps", [stream.start_ns + 10**8 * n + 10**7 for n in range(40)])
    expected = stream.merge_files()
    path = stream.directory / "a/feed.stamps"
    contents = path.read_bytes()
    os.truncate(path, len(contents) // 2)
    stream.start_publishers("a")
    wait_until(lambda: stream.run_follow().returncode == 1, "the gap")
    result = stream.run_command("list-merged", "a", "--source=a", *stream.merger_options)
    assert result.stdout == ""
    assert "truncated" in result.stderr
    path.write_bytes(contents)
    stream.wait_for_output(expected)
    assert wait_until(stream.list_merged_files, "the file") == ["a/feed.stamps"]


def test_refused_events_are_a_gap_and_their_file_is_kept(stream: DirectoryStream) -> None:
    start_idle_stream(stream)
    clock = curlew.Clock(stream.runtime_directory)
    writer = curlew.StampWriter(
        stream.directory / "a/feed.stamps", buffer_event_count=1, refuses_when_full=True
    )
    with contextlib.suppress(OSError):
        while True:
            writer.append_event(clock, 7)
    wait_until(lambda: follow_to_the_present(stream).returncode == 1, "the gap")
    with contextlib.suppress(OSError):
        writer.close()
    result = stream.run_command("list-merged", "a", "--source=a", *stream.merger_options)
    assert result.stdout == ""
    assert "refused" in result.stderr


def test_counter_events_keep_the_time_of_the_merge_in_a_new_index(stream: DirectoryStream) -> None:
    start_idle_stream(stream)
    command = [sys.executable, "-Bc", WRITER_SCRIPT, "no page", stream.directory / "a/early.stamps"]
    environment = {**os.environ, "PYTHONPATH": str(Path(curlew.__file__).parents[1])}
    subprocess.run(command, input=b"0\n0\n", env=environment, check=True, capture_output=True)
    wait_until(lambda: len(stream.list_merged_files()) == 2, "the files")
    merged = run_program("curlewctl", "merge", *(stream.directory / "a").glob("*.stamps"))
    expected = list_event_times(merged.stdout)
    assert all(abs(int(time_ns) - time.time_ns()) < 120 * SECOND_NS for time_ns in expected)
    stream.kill_process("a")
    shutil.rmtree(stream.directory / "a/curlew-index")
    stream.start_publishers("a")
    wait_until(lambda: len(stream.list_merged_files()) == 2, "the files in the new index")
    assert list_event_times(follow_to_the_present(stream).stdout) == expected


@requires_mount_namespace
def test_reboot_has_no_gap_if_the_writer_outlives_the_publisher(stream: DirectoryStream) -> None:
    stream.start_publishers()
    stream.start_mergers("a a\n")
    path = stream.directory / "a/feed.stamps"
    command = ["-c", UNCLOSED_WRITER_SCRIPT, stream.runtime_directory, path]
    with start_program(sys.executable, *command) as writer:
        wait_until(path.exists, "the file")
        assert follow_to_the_present(stream).returncode == 0
        stop_process(stream.processes.pop("a"), signal.SIGTERM)
        end_ns = time.time_ns() + 3 * SECOND_NS
        wait_until(lambda: read_last_time_ns(path) > end_ns, "the writer's later events")
        stop_process(writer, signal.SIGKILL)
    (stream.directory / "boot").mkdir()
    prefix = make_boot_prefix(stream.directory)
    with start_local_servers(1) as addresses:
        host = Host(stream.directory / "boot", addresses)
        publish = ["--runtime-dir", host.runtime_directory, "publish", path.parent]
        with (
            start_program(*prefix, *build_command("curlewd", "--config", host.config_path)),
            start_program(*prefix, *build_command("curlewctl", *publish)),
        ):
            result = follow_to_the_present(stream)
    expect_open_bug(
        result.stderr,
        is_correct=result.returncode == 0,
        has_symptom=result.returncode == 1 and "cannot become complete" in result.stderr,
        journal_file="bug-orderly-reboot-gives-gap.md",
    )


@requires_releases
def test_publisher_continues_the_index_and_the_writers_of_release_0_6_0(
    stream: DirectoryStream,
) -> None:
    directory = stream.directory / "a"
    environment = {**os.environ, "PYTHONPATH": str(PREVIOUS_RELEASE / "python")}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "env": environment}
    with contextlib.ExitStack() as stack:
        publisher = stack.enter_context(
            start_program(
                *(PREVIOUS_RELEASE / "build/bin/curlewctl", "--runtime-dir"),
                *(stream.runtime_directory, "publish", directory, "--since=2020-01-01"),
            )
        )
        wait_until((directory / "curlew-index/checkpoint").exists, "the index")
        command = [sys.executable, "-Bc", WRITER_SCRIPT, "no page"]
        subprocess.run(
            [*command, directory / "early.stamps"], input=b"0\n", env=environment, check=True
        )
        writer = stack.enter_context(start_program(*command, directory / "feed.stamps", **pipes))

        def append_event(second: int) -> None:
            assert writer.stdout is not None
            print(stream.start_ns + second * SECOND_NS, file=writer.stdin, flush=True)
            writer.stdout.readline()

        for second in range(1, 5):
            append_event(second)
        stream.start_publishers("b")
        stream.start_mergers()
        wait_until(lambda: "early" in read_sealed_events(stream), "the counter event")
        wait_until(lambda: list(directory.glob("curlew-index/page.*")), "a page")
        stop_process(publisher)
        append_event(5)
        # Without --since, a new index would leave a gap.
        stream.start_command("a", "--runtime-dir", stream.runtime_directory, "publish", "a")
        append_event(6)
        writer.communicate(timeout=60)
    wait_until(lambda: len(stream.list_merged_files()) == 7, "all files")
    stream.remove_mergers()
    stream.start_mergers()
    result = follow_to_the_present(stream)
    assert result.returncode == 0, result.stderr
    expected = [str(stream.start_ns + second * SECOND_NS) for second in range(1, 7)]
    assert list_event_times(result.stdout) == [*expected, ""]
    assert len(list(directory.glob(".placement.*"))) == 1


REFUSING_WRITER_SCRIPT = """
import contextlib, curlew, os, signal, sys
clock = curlew.Clock(sys.argv[1])
writer = curlew.StampWriter(sys.argv[2], buffer_event_count=1, refuses_when_full=True)
with contextlib.suppress(OSError):
    while True:
        writer.append_event(clock, 7, clock.read_counter())
writer.flush()
os.kill(os.getpid(), signal.SIGKILL)
"""


def test_kill_after_a_refusal_is_a_gap(stream: DirectoryStream) -> None:
    start_idle_stream(stream)
    arguments = [stream.runtime_directory, stream.directory / "a/feed.stamps"]
    environment = {**os.environ, "PYTHONPATH": str(Path(curlew.__file__).parents[1])}
    result = run_program(sys.executable, "-Bc", REFUSING_WRITER_SCRIPT, *arguments, env=environment)
    assert result.returncode == -signal.SIGKILL, result.stderr
    wait_until(lambda: follow_to_the_present(stream).returncode == 1, "the gap")


def test_late_event_that_is_deleted_before_a_merger_lists_it_is_a_gap(
    stream: DirectoryStream,
) -> None:
    def list_pages() -> set[str]:
        return {path.name for path in stream.directory.glob("a/curlew-index/page.*")}

    # The publisher examines the pages in order, and keeps the last one.
    stream.start_ns = (stream.start_ns // (30 * SECOND_NS) - 4) * 30 * SECOND_NS
    late_ns, control_ns = stream.start_ns + 3_200_000_000, stream.start_ns + 40 * SECOND_NS
    stream.write_file("a/control.stamps", [control_ns, control_ns + 30 * SECOND_NS])
    start_idle_stream(stream)
    for name in ("merger0", "merger1"):
        stream.kill_process(name)
    stream.write_file("a/late.stamps", [late_ns])
    wait_until(lambda: len(list_pages()) == 3, "the pages")
    for name in ("late", "control"):
        (stream.directory / f"a/{name}.stamps").unlink()
    control_page = f"page.{control_ns // (30 * SECOND_NS)}"
    wait_until(lambda: control_page not in list_pages(), "the pruning")
    stream.start_mergers()
    wait_until(lambda: stream.run_follow().returncode == 1, "the gap")


def test_writer_in_a_replaced_directory_is_a_gap_until_its_files_are_moved(
    stream: DirectoryStream,
) -> None:
    start_idle_stream(stream)
    path, old_path = stream.directory / "a", stream.directory / "old"
    time_ns = stream.start_ns + 3_200_000_000
    with curlew.StampWriter(path / "feed.stamps") as writer:
        stream.kill_process("a")
        path.rename(old_path)
        path.mkdir()
        (old_path / "curlew-index").rename(path / "curlew-index")
        writer.append_stamp(curlew.Stamp(time_ns, time_ns - 9, time_ns + 9), 0)
    stream.start_publishers("a")
    wait_until(lambda: stream.run_follow().returncode == 1, "the gap")
    (old_path / "feed.stamps").rename(path / "feed.stamps")
    stream.wait_for_output(stream.merge_files())


@pytest.mark.parametrize("stalled_name", ["feed.stamps", "curlew-index/temporary"])
def test_publisher_that_restarts_on_a_stalled_disk_only_waits(
    stream: DirectoryStream, stalled_name: str
) -> None:
    start_idle_stream(stream)
    stream.kill_process("a")
    stream.write_file("a/feed.stamps", [stream.start_ns + 3_200_000_000])
    listing_path = stream.directory / "a/curlew-index/listing"
    old_listing = listing_path.read_bytes()
    listing_path.unlink()
    listing_path.write_bytes(old_listing)  # A copy, as from a backup, needs a new index.
    # The stall lasts until the test kills the tracer, which leaves the publisher running.
    trace_path = stream.directory / "trace"
    tracer = ["/usr/bin/strace", "-DDD", "-o", trace_path, "--trace=fsync,fdatasync"]
    tracer += ["--inject=fsync,fdatasync:delay_enter=600s"]
    tracer += [f"--trace-path={stream.directory / 'a' / stalled_name}"]
    options = ["--runtime-dir", stream.runtime_directory, "publish", stream.directory / "a"]
    command = build_command("curlewctl", *options, "--since=2020-01-01")
    with start_program(*tracer, *command) as publisher:
        wait_until(lambda: trace_path.exists() and "sync(" in trace_path.read_text(), "the stall")
        status = Path(f"/proc/{publisher.pid}/status").read_text()
        is_index_new = listing_path.read_bytes() != old_listing
        sealed_events = read_sealed_events(stream)
        os.kill(int(status.split("TracerPid:")[1].split()[0]), signal.SIGKILL)
        assert is_index_new == (stalled_name == "feed.stamps")
        assert "feed.stamps" not in sealed_events
        stream.wait_for_output(stream.merge_files())
        assert follow_to_the_present(stream).returncode == 0
