"""The exits of a merger: at --to, and for a peer's slice length."""

import shutil
import time

from programs import pause_processes, wait_until
from test_stream_changes import SLICE_NS, DirectoryStream, daemon_host, stream
from test_stream_deletion import list_slice_files

__all__ = ["daemon_host", "stream"]


def test_late_events_after_the_exit_of_a_peer_are_merged(stream: DirectoryStream) -> None:
    end_ns = (time.time_ns() // SLICE_NS + 10) * SLICE_NS
    stream.start_publishers()
    (stream.directory / "sources").write_text("a a\nb b\n")
    for index in range(2):
        stream.start_command(
            *(f"merger{index}", "stream", "--sources=sources", f"--output-dir=merger{index}"),
            *(f"--index={index}", "--from", stream.start_ns, "--to", end_ns),
            *stream.merger_options,
        )
    wait_until(lambda: list_slice_files(stream, "merger1", "manifest"), "the first slice")
    with pause_processes([stream.processes["merger1"].pid]):
        assert stream.processes["merger0"].wait(60) == 0
        # Each merger owns two of these slices.
        stream.write_file("a/late.stamps", [stream.start_ns + n * SLICE_NS for n in range(1, 5)])
        listing = ("list-merged", "a", "--source=a", *stream.merger_options)
        wait_until(lambda: "not indexed" not in stream.run_command(*listing).stderr, "the index")
    assert stream.processes["merger1"].wait(60) == 0
    assert stream.run_follow("--no-header").stdout.count("late.stamps") == 4


def test_merger_that_missed_its_peer_adopts_the_slice_length(stream: DirectoryStream) -> None:
    stream.write_file("a/feed.stamps", [stream.start_ns + n * 10**8 for n in range(1, 89)])
    stream.start_publishers()
    stream.start_mergers("a a\nb b\n", "--slice-length=100ms")
    wait_until(stream.list_merged_files, "the file")
    # With one unreachable merger, a reader has a quorum only once the other is not refilling.
    follow = ("follow", "--merger=merger0", "--merger=absent", "--to", stream.start_ns + 1)
    wait_until(lambda: stream.run_command(*follow).returncode == 0, "the comparison")
    for name in ("merger0", "merger1"):
        stream.kill_process(name)
    shutil.rmtree(stream.directory / "merger1")
    status_path = stream.directory / "merger0/status"
    status = status_path.read_bytes()
    status_path.write_bytes(b"unreadable")
    stream.start_merger(1)
    wait_until((stream.directory / "merger1/status").exists, "the status")
    status_path.write_bytes(status)
    assert stream.processes.pop("merger1").wait(60) == 1
    stream.start_mergers()
    stream.wait_for_output(stream.merge_files())
    assert len(list(stream.directory.glob("merger1/.replaced.*/settings"))) == 1
