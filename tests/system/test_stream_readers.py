"""A reader never exits with 0 without events that it knows of, or that a quorum would show."""

import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from open_bug import expect_open_bug
from programs import Process, start_program, wait_until
from test_stream_changes import SECOND_NS, DirectoryStream, daemon_host, stream
from test_stream_deletion import find_slice_file, list_slice_files, merge_one_file

__all__ = ["daemon_host", "stream"]


@contextmanager
def start_waiting_reader(stream: DirectoryStream, *arguments: object) -> Iterator[Process]:
    """Returns once the reader has said that it waits."""
    log_path = stream.directory / "reader.log"
    with (
        log_path.open("w") as log,
        start_program(
            *("curlewctl", "follow", *stream.merger_options, "--no-header", *arguments),
            *("--from", stream.start_ns, "--to", stream.start_ns + SECOND_NS),
            cwd=stream.directory,
            stdout=subprocess.PIPE,
            stderr=log,
        ) as reader,
    ):
        wait_until(lambda: reader.poll() is not None or "waiting" in log_path.read_text(), "a wait")
        assert reader.poll() is None, log_path.read_text()
        yield reader


def count_rows(reader: Process) -> int:
    output = reader.communicate(timeout=60)[0]
    assert reader.returncode == 0
    return output.count("\n")


def hide_file(path: Path) -> Path:
    return path.rename(path.with_name("hidden"))


def test_older_revision_does_not_replace_one_that_cannot_be_downloaded(
    stream: DirectoryStream,
) -> None:
    merge_one_file(stream)
    stream.kill_process("merger1")
    stream.write_file("a/late.stamps", [stream.start_ns + 300_000_000])
    wait_until(lambda: stream.read_manifests()[0]["event_count"] == 101, "the late event")
    wait_until(lambda: len(list_slice_files(stream, "merger0", "slice")) == 1, "the old data's end")
    stream.kill_process("merger0")
    data_path = find_slice_file(stream, "merger0", "slice")
    hidden_path = hide_file(data_path)
    with start_waiting_reader(stream) as reader:
        hidden_path.rename(data_path)
        assert count_rows(reader) == 101


def test_gap_and_default_start_need_a_quorum(stream: DirectoryStream) -> None:
    merge_one_file(stream).unlink()
    stream.kill_process("merger0")
    stream.kill_process("merger1")
    # Merger 1 recomputes the slices by itself, without the file.
    shutil.rmtree(stream.directory / "merger1")
    both_options, stream.merger_options = stream.merger_options, ["--merger=merger1"]
    stream.start_merger(1, "a a\nb b\n", "--copies=1")
    wait_until(lambda: stream.read_manifests()[0]["state"] == "gap", "the gap")
    stream.merger_options = both_options
    status_path = stream.directory / "merger0/status"
    hidden_path = hide_file(status_path)
    with start_waiting_reader(stream, "--accept-gaps") as reader:
        result = stream.run_follow("--accept-gaps")
        assert (result.returncode, "--from is required" in result.stderr) == (1, True)
        hidden_path.rename(status_path)
        assert count_rows(reader) == 100


def test_quorum_that_has_not_merged_a_late_event_gives_no_gap(stream: DirectoryStream) -> None:
    merge_one_file(stream)
    stream.kill_process("merger0")
    stream.kill_process("merger1")
    for name in ("intact", "damaged"):
        stream.write_file(f"a/{name}.stamps", [stream.start_ns + 300_000_000])
    listing = ("list-merged", "a", "--source=a", *stream.merger_options)
    wait_until(lambda: "not indexed" not in stream.run_command(*listing).stderr, "the index")
    stream.kill_process("a")
    damaged_path = stream.directory / "a/damaged.stamps"
    contents = damaged_path.read_bytes()
    damaged_path.write_bytes(contents[:128] + bytes(len(contents) - 128))
    # Merger 0 reads only a part of the listing, so its revision keeps the earlier listing version.
    stream.start_merger(0)
    wait_until(lambda: stream.read_manifests()[0]["event_count"] == 101, "the late event")
    stream.kill_process("merger0")
    moves = [
        (path, path.with_name(f"{path.name}.hidden"))
        for path in list_slice_files(stream, "merger0", "slice")
    ]
    for path, hidden_path in moves:
        path.rename(hidden_path)
    with start_waiting_reader(stream) as reader:
        status_path = stream.directory / "merger0/status"
        moves.append((status_path, hide_file(status_path)))
        log_path = stream.directory / "reader.log"
        wait_until(lambda: reader.poll() or "it lacks a" in log_path.read_text(), "a wait for a")
        assert reader.poll() is None, log_path.read_text()
        for path, hidden_path in moves:
            hidden_path.rename(path)
        assert count_rows(reader) == 101


def test_reader_without_a_quorum_fails_at_its_end(stream: DirectoryStream) -> None:
    merge_one_file(stream)
    stream.merger_options = ["--merger=merger0", "--merger=absent"]
    wait_until(lambda: stream.run_follow().returncode == 0, "the copies of merger 0")
    result = stream.run_follow("--from", stream.start_ns, "--merger=removed")
    assert (result.returncode, result.stdout.count("feed.stamps")) == (1, 100)
    assert "may lack late events" in result.stderr


@pytest.mark.parametrize("checkpoint", ["copy", "absent", "original"])
def test_merger_from_a_backup_gives_no_quorum(stream: DirectoryStream, checkpoint: str) -> None:
    path = merge_one_file(stream)
    follow = ("follow", "--merger=merger1", "--merger=absent", "--to", stream.start_ns + 1)
    wait_until(lambda: stream.run_command(*follow).returncode == 0, "the end of the refill")
    for name in ("merger0", "merger1"):
        stream.kill_process(name)
    path.unlink()
    stream.kill_process("a")
    shutil.rmtree(stream.directory / "a/curlew-index")
    stream.start_command("a", "--runtime-dir", stream.runtime_directory, "publish", "a")
    directory = stream.directory / "merger1"
    backup = directory.rename(stream.directory / "backup")
    shutil.copytree(backup, directory, ignore=shutil.ignore_patterns("*.manifest", "*.slice"))
    if checkpoint == "absent":
        (directory / ".checkpoint").unlink()
    elif checkpoint == "original":  # A snapshot of the block device keeps the inode.
        (backup / ".checkpoint").replace(directory / ".checkpoint")
    status_path = stream.directory / "merger0/status"
    status = status_path.read_bytes()
    status_path.write_bytes(b"unreadable")
    stream.start_merger(1, takeover_timeout="1s")
    wait_until(lambda: list_slice_files(stream, "merger1", "manifest"), "the recomputed slice")
    if checkpoint == "original":
        result = stream.run_follow("--accept-gaps", "--no-header", "--from", stream.start_ns)
        row_count = result.stdout.count("\n")
        expect_open_bug(
            (result.returncode, row_count),
            is_correct=row_count == 100 or result.returncode != 0,
            has_symptom=row_count == 0,
            journal_file="journal/bug-restored-merger-counts-for-quorum.md",
        )
    with start_waiting_reader(stream, "--accept-gaps") as reader:
        status_path.write_bytes(status)
        assert count_rows(reader) == 100
