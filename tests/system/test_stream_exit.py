"""With --to, the last merger exits only with every event that its hosts have listed."""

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
