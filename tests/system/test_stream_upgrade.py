"""Performs the upgrade steps on a running stream of release 0.6.0."""

import shutil
import time

from programs import run_program, start_program, wait_until
from test_stream_changes import SECOND_NS, SLICE_NS, DirectoryStream, daemon_host, stream
from test_upgrade import RELEASE_DIRECTORY, requires_releases

__all__ = ["daemon_host", "stream"]

OLD_PROGRAM = RELEASE_DIRECTORY / "0.6.0/build/bin/curlewctl"


def start_old_command(stream: DirectoryStream, name: str, *arguments: object) -> None:
    if name in stream.processes:
        stream.kill_process(name)
    stream.processes[name] = stream.enter_context(
        start_program(OLD_PROGRAM, *arguments, cwd=stream.directory)
    )


def run_old_stream(stream: DirectoryStream, sources: str) -> str:
    """Restarts the mergers, and returns the events up to the end of DirectoryStream.run_follow."""
    (stream.directory / "sources").write_text(sources)
    for index in range(2):
        options = [f"--output-dir=merger{index}", f"--index={index}", *stream.merger_options]
        start_old_command(
            *(stream, f"merger{index}", "stream", "--sources=sources", "--threads=2"),
            *(*options, "--from", stream.start_ns),
        )
    for end_ns in (time.time_ns() + 2 * SECOND_NS, stream.start_ns + 10 * SECOND_NS):
        result = run_program(
            OLD_PROGRAM, "follow", *stream.merger_options, "--to", end_ns, cwd=stream.directory
        )
        assert result.returncode == 0, result.stderr
    return result.stdout


@requires_releases
def test_upgrade_keeps_every_event_and_the_removed_hosts(stream: DirectoryStream) -> None:
    def follow_live_slices() -> None:
        end_ns = time.time_ns() + SECOND_NS
        result = stream.run_command("follow", *stream.merger_options, "--to", end_ns)
        assert result.returncode == 0, result.stderr

    def read_stored_manifests() -> dict[str, bytes]:
        return {
            str(path): path.read_bytes()
            for path in stream.directory.glob("merger?/slices/*/*.manifest")
            if int(path.stem) * SLICE_NS < stream.start_ns + 10 * SECOND_NS
        }

    times_ns = [stream.start_ns + 50_000_000 + index * 10**8 for index in range(100)]
    stream.write_file("a/merged.stamps", times_ns[::2])
    stream.write_file("a/kept.stamps", times_ns[1::2])
    stream.write_file("b/feed.stamps", times_ns[:9])
    expected = stream.merge_files()
    for host in "ab":
        options = ["--runtime-dir", stream.runtime_directory]
        start_old_command(stream, host, *options, "publish", host, "--since=2020-01-01")
    lines = f"a a\nb b to={stream.start_ns + SECOND_NS}\n"
    assert run_old_stream(stream, lines) == expected
    stream.kill_process("b")
    shutil.rmtree(stream.directory / "b")
    assert run_old_stream(stream, "a a\n") == expected
    wait_until(lambda: len(read_stored_manifests()) == 40, "the copies")
    (stream.directory / "a/merged.stamps").unlink()

    # Stop all mergers, and start the new ones. List the removed host once more.
    for name in ("merger0", "merger1"):
        stream.kill_process(name)
    old_manifests = read_stored_manifests()
    assert stream.run_follow().stdout == expected
    for sources in (lines, "a a\n"):
        stream.start_mergers(sources)
        follow_live_slices()
        assert stream.run_follow().stdout == expected
    assert read_stored_manifests() == old_manifests

    # Then upgrade the host. A late event revises a slice of the old release.
    stream.start_publishers("a")
    stream.write_file("a/late.stamps", [times_ns[50] + 10**7])
    wait_until(lambda: "a/late.stamps" in stream.run_follow().stdout, "the late event")
    follow_live_slices()
    rows = stream.run_follow().stdout.splitlines()
    assert [row for row in rows if "a/late.stamps" not in row] == expected.splitlines()

    for name in ("merger0", "merger1"):
        stream.kill_process(name)
        shutil.rmtree(stream.directory / name / "slices")
    stream.start_mergers("a a\n")
    wait_until(lambda: len(stream.read_manifests()) == 20, "the recomputed slices")
    assert "b" in stream.read_manifests()[0]["gap_sources"]
