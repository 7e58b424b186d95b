"""Neither a merger nor list-merged deletes the only copy of an event."""

import os
import random
import subprocess
from pathlib import Path

import curlew
import pytest
from open_bug import expect_open_bug
from programs import start_program, stop_process, wait_until
from test_stream_changes import SLICE_NS, DirectoryStream, daemon_host, stream

__all__ = ["daemon_host", "stream"]


def merge_one_file(stream: DirectoryStream) -> Path:
    """Returns a stamp file that both mergers have stored."""
    stream.write_file("a/feed.stamps", [stream.start_ns + 200_000_000 + n for n in range(100)])
    stream.start_publishers()
    stream.start_mergers()
    wait_until(stream.list_merged_files, "the file")
    stream.wait_for_states(["complete"] * 20)  # A caller may kill their only owner.
    return stream.directory / "a/feed.stamps"


def list_slice_files(stream: DirectoryStream, merger: str, suffix: str) -> list[Path]:
    pattern = f"slices/*/{stream.start_ns // SLICE_NS}.*{suffix}"
    return list((stream.directory / merger).glob(pattern))


def find_slice_file(stream: DirectoryStream, merger: str, suffix: str) -> Path:
    (path,) = list_slice_files(stream, merger, suffix)
    return path


def run_deletion(stream: DirectoryStream, *arguments: str) -> subprocess.CompletedProcess[str]:
    return stream.run_command(
        "list-merged", "a", "--source=a", "--delete", *stream.merger_options, *arguments
    )


def test_delete_removes_exactly_the_printed_files(stream: DirectoryStream) -> None:
    path = merge_one_file(stream)
    with curlew.StampWriter(stream.directory / "a/live.stamps"):
        result = run_deletion(stream)
    assert (result.returncode, result.stdout) == (0, "a/feed.stamps\n")
    assert [file.name for file in path.parent.glob("*.stamps")] == ["live.stamps"]
    assert not list(path.parent.glob(".deleting*"))


@pytest.mark.parametrize("options", [[], ["--delete"]])
def test_name_that_gets_another_file_during_the_check_is_kept(
    stream: DirectoryStream, options: list[str]
) -> None:
    path = merge_one_file(stream)
    stream.kill_process("merger0")
    stream.kill_process("merger1")
    # The command opens the stamp file, and then blocks on this pipe.
    manifest_path = find_slice_file(stream, "merger0", "manifest")
    manifest = manifest_path.read_bytes()
    manifest_path.unlink()
    os.mkfifo(manifest_path)
    arguments = ["list-merged", "a", "--source=a", *stream.merger_options, *options]
    with start_program(
        "curlewctl", *arguments, cwd=stream.directory, stdout=subprocess.PIPE
    ) as command:
        with manifest_path.open("wb") as pipe:
            path.rename(stream.directory / "archived.stamps")
            stream.write_file("a/feed.stamps", [stream.start_ns + 300_000_000])
            pipe.write(manifest)
        assert command.communicate(timeout=60)[0] == ""
        assert command.returncode == 0
    assert path.exists()


@pytest.mark.parametrize("fault", ["no_status", "no_data", "truncated_data", "damaged_manifest"])
def test_unreadable_copy_does_not_count_and_is_reported(
    stream: DirectoryStream, fault: str
) -> None:
    path = merge_one_file(stream)
    stream.kill_process("merger1")
    data_path = find_slice_file(stream, "merger1", "slice")
    if fault == "no_status":
        (stream.directory / "merger1/status").unlink()
    elif fault == "no_data":
        data_path.unlink()
    elif fault == "truncated_data":
        os.truncate(data_path, data_path.stat().st_size - 1)
    else:
        find_slice_file(stream, "merger1", "manifest").write_bytes(bytes(100))
    result = run_deletion(stream)
    assert (result.returncode, result.stdout, path.exists()) == (1, "", True)
    assert "merger1/" in result.stderr
    result = run_deletion(stream, "--copies=1")
    assert (result.returncode, result.stdout, path.exists()) == (0, "a/feed.stamps\n", False)


def test_read_error_does_not_replace_the_only_copy(stream: DirectoryStream) -> None:
    stream.merger_options = ["--merger=merger0"]
    stream.write_file("a/feed.stamps", [stream.start_ns + 200_000_000 + n for n in range(100)])
    stream.start_publishers()
    stream.start_merger(0)
    wait_until(lambda: run_deletion(stream, "--copies=1").stdout, "the deletion")
    merger = stream.processes.pop("merger0")
    log_path, status_path = stream.directory / "strace.log", stream.directory / "strace.status"
    with (
        status_path.open("w") as status,
        start_program(
            *("/usr/bin/strace", "-f", "-o", log_path, "-p", merger.pid, "-e", "trace=pread64"),
            *("-P", find_slice_file(stream, "merger0", "slice")),
            "--inject=pread64:error=EIO:when=1",
            stderr=status,
        ),
    ):
        wait_until(lambda: "attached" in status_path.read_text(), "strace")
        stream.write_file("b/late.stamps", [stream.start_ns + 250_000_000])
        wait_until(lambda: "INJECTED" in log_path.read_text(), "the failed read")
    stop_process(merger)
    stream.start_merger(0)
    wait_until(lambda: "b/late.stamps" in stream.run_follow("--sealed").stdout, "the late event")
    assert stream.read_manifests()[0]["event_count"] == 101


@pytest.mark.parametrize("event_count", [100, 100_000])
def test_file_is_kept_if_every_copy_of_its_slice_has_a_changed_byte(
    stream: DirectoryStream, event_count: int
) -> None:
    generator = random.Random(1)  # Its identifiers do not compress.
    with curlew.StampWriter(stream.directory / "a/feed.stamps") as writer:
        for time_ns in range(stream.start_ns + 10**8, stream.start_ns + 10**8 + event_count):
            writer.append_stamp(curlew.Stamp(time_ns, time_ns, time_ns), generator.getrandbits(64))
    stream.start_publishers()
    stream.start_mergers()
    wait_until(stream.list_merged_files, "the file")
    for merger in ("merger0", "merger1"):
        stream.kill_process(merger)
        for path in list_slice_files(stream, merger, "slice"):
            contents = bytearray(path.read_bytes())
            contents[len(contents) // 2] ^= 1
            path.write_bytes(contents)
    result = run_deletion(stream)
    is_kept = result.returncode == 1 and "has a wrong checksum" in result.stderr
    if event_count == 100:
        assert is_kept, result
        return
    expect_open_bug(
        result,
        is_correct=is_kept,
        has_symptom=result.stdout == "a/feed.stamps\n",
        journal_file="bug-list-merged-misses-changed-bytes.md",
    )
