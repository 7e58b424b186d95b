"""Tests that no change of the sources or the mergers hides, duplicates or deletes an event."""

import functools
import http.server
import os
import shutil
import subprocess
import threading
import time
import urllib.request

import curlew
import pytest
from programs import pause_processes, start_program, wait_until
from test_stream_changes import SECOND_NS, SLICE_NS, DirectoryStream, daemon_host, stream

__all__ = ["daemon_host", "stream"]

COMPLETE = ["complete"] * 20


def write_each_slice(stream: DirectoryStream, name: str, slice_count: int = 20) -> None:
    times_ns = [stream.start_ns + index * SLICE_NS + 200_000_000 for index in range(slice_count)]
    stream.write_file(name, times_ns)


def restart_mergers(stream: DirectoryStream, sources: str) -> None:
    """Waits until each merger has stored `sources`."""
    for index in range(len(stream.merger_options)):
        stream.kill_process(f"merger{index}")
        (status_path := stream.directory / f"merger{index}/status").unlink()
        stream.start_merger(index, sources)
        wait_until(status_path.exists, "the status")


def run_refused_merger(stream: DirectoryStream, sources: str, *arguments: str) -> str:
    (stream.directory / "refused").write_text(sources)
    result = stream.run_command("stream", "--sources=refused", *arguments)
    assert result.returncode == 2, result.stderr
    return result.stderr


def start_merger_with_takeover(stream: DirectoryStream, sources: str) -> None:
    (stream.directory / "sources0").write_text(sources)
    stream.start_command(
        *("merger0", "stream", "--sources=sources0", "--output-dir=merger0"),
        *(*stream.merger_options, "--from", stream.start_ns, "--takeover-timeout=1s"),
    )


def start_bare_merger(stream: DirectoryStream, *arguments: object) -> None:
    """Starts a single merger of source a, without --from."""
    (stream.directory / "bare").write_text("a a\n")
    stream.merger_options = ["--merger=merger0"]
    stream.start_command("merger0", "stream", "--sources=bare", "--output-dir=merger0", *arguments)


@pytest.mark.parametrize("has_to_step", [True, False])
def test_replacement_of_a_lost_host_leaves_its_gap(
    stream: DirectoryStream, has_to_step: bool
) -> None:
    write_each_slice(stream, "b/feed.stamps")
    stream.start_publishers()
    stream.start_mergers()
    stream.wait_for_states(COMPLETE)
    stream.kill_process("b")
    shutil.rmtree(stream.directory / "b")
    (stream.directory / "b").mkdir()
    lost_ns = (time.time_ns() // SECOND_NS + 1) * SECOND_NS
    options = [*stream.merger_options, "--from", lost_ns, "--to", lost_ns + SECOND_NS]
    assert "lacks b" in stream.run_command("follow", *options, "--sealed").stderr
    if has_to_step:
        restart_mergers(stream, f"a a\nb b to={lost_ns + SECOND_NS}\n")
    for name in ("merger0", "merger1"):
        stream.kill_process(name)
    stream.start_publishers("b")  # Its index reaches back, as that of a standby machine does.
    stream.start_mergers(f"a a\nb b from={time.time_ns() + 5 * SECOND_NS}\n")
    result = stream.run_command("follow", *options)
    assert result.returncode == 1, result.stderr
    assert "its events: b" in result.stderr


@pytest.mark.parametrize("offset_ns", [0, SLICE_NS // 2])
def test_replacement_inherits_no_coverage_from_a_host_that_outlives_its_to(
    stream: DirectoryStream, offset_ns: int
) -> None:
    end_ns = stream.start_ns + SECOND_NS + offset_ns
    stream.start_publishers()
    stream.start_mergers(f"a a\nb b to={end_ns}\n")
    stream.wait_for_states(COMPLETE)
    restart_mergers(stream, f"a a\nb c from={end_ns}\n")
    stream.wait_for_states(["complete"] * 2 + ["sealed"] * 18)
    (stream.directory / "c").mkdir()
    stream.start_publishers("c")
    stream.wait_for_states(COMPLETE)


@pytest.mark.parametrize("offset_ns", [0, SLICE_NS // 2])
def test_replacement_with_an_old_index_completes_no_slice_of_the_lost_host(
    stream: DirectoryStream, offset_ns: int
) -> None:
    end_ns = stream.start_ns + SECOND_NS + offset_ns
    (stream.directory / "c").mkdir()
    stream.start_publishers("ac")
    stream.start_mergers(f"a a\nb b to={end_ns}\n")
    stream.wait_for_states(["sealed"] * 3 + ["complete"] * 17)
    restart_mergers(stream, f"a a\nb c from={end_ns}\n")
    gap_count = 3 if offset_ns else 2
    stream.wait_for_states(["gap"] * gap_count + COMPLETE[gap_count:])


def test_host_that_returns_with_its_index_completes_its_earlier_lifetime(
    stream: DirectoryStream,
) -> None:
    stream.start_publishers()
    stream.start_mergers()
    stream.wait_for_states(COMPLETE)
    stream.kill_process("b")
    lost_ns = (time.time_ns() // SECOND_NS + 1) * SECOND_NS
    options = [*stream.merger_options, "--from", lost_ns, "--to", lost_ns + SECOND_NS]
    assert "lacks b" in stream.run_command("follow", *options, "--sealed").stderr
    restart_mergers(stream, f"a a\nb b to={lost_ns + SECOND_NS}\n")
    restart_mergers(stream, f"a a\nb b from={time.time_ns() + 5 * SECOND_NS}\n")
    stream.start_publishers("b")
    assert stream.run_command("follow", *options).returncode == 0


def test_host_that_returns_completes_no_slice_of_its_replacement(stream: DirectoryStream) -> None:
    stream.start_publishers()
    stream.start_mergers()
    stream.wait_for_states(COMPLETE)
    stream.kill_process("b")
    (stream.directory / "c").mkdir()
    failover_ns = (time.time_ns() // SECOND_NS + 1) * SECOND_NS
    failback_ns = failover_ns + SECOND_NS
    options = [*stream.merger_options, "--from", failover_ns, "--to", failback_ns]
    restart_mergers(stream, f"a a\nb b to={failover_ns}\n")
    restart_mergers(stream, f"a a\nb c from={failover_ns}\n")
    assert "lacks b" in stream.run_command("follow", *options, "--sealed").stderr
    restart_mergers(stream, f"a a\nb c from={failover_ns} to={failback_ns}\n")
    restart_mergers(stream, f"a a\nb b from={failback_ns}\n")
    stream.start_publishers("b")
    result = stream.run_command("follow", *options)
    assert (result.returncode, "its events: b" in result.stderr) == (1, True), result.stderr


def test_recomputed_slice_of_a_removed_host_has_a_gap(stream: DirectoryStream) -> None:
    write_each_slice(stream, "b/feed.stamps", 2)
    stream.start_publishers()
    stream.start_mergers(f"a a\nb b to={stream.start_ns + SECOND_NS}\n")
    stream.wait_for_states(COMPLETE)
    restart_mergers(stream, "a a\n")
    for name in ("merger0", "merger1"):
        stream.kill_process(name)
    shutil.rmtree(stream.directory / "merger0")
    shutil.rmtree(stream.directory / "merger1/slices")
    stream.start_mergers("a a\n")
    stream.wait_for_states(["gap"] * 2 + ["complete"] * 18)


def test_merger_with_an_empty_disk_merges_no_past_slice_until_a_peer_answers(
    stream: DirectoryStream,
) -> None:
    stream.start_publishers()
    (status_path := stream.directory / "merger1/status").mkdir(parents=True)  # It is unreadable.
    start_merger_with_takeover(stream, "a a\n")
    live_ns = time.time_ns() + 5 * SECOND_NS
    options = ["--merger=merger0", "--from", live_ns, "--to", live_ns + SECOND_NS]
    assert stream.run_command("follow", *options).returncode == 0
    stored = [int(path.stem) for path in stream.directory.glob("merger0/slices/*/*.manifest")]
    assert min(stored) * SLICE_NS > stream.start_ns + 15 * SECOND_NS
    status_path.rmdir()
    stream.wait_for_states(COMPLETE)


def test_events_after_to_are_merged(stream: DirectoryStream) -> None:
    stream.start_publishers()
    stream.start_mergers(f"a a\nb b to={stream.start_ns + SECOND_NS}\n")
    stream.wait_for_states(COMPLETE)
    write_each_slice(stream, "b/feed.stamps")
    stream.wait_for_output(stream.merge_files())


def test_events_on_both_sides_of_a_to_are_uncertain(stream: DirectoryStream) -> None:
    boundary_ns = stream.start_ns + SECOND_NS
    stream.write_file("a/feed.stamps", [boundary_ns + 5000])
    stream.write_file("b/feed.stamps", [boundary_ns - 5000])
    stream.start_publishers()
    stream.start_mergers(f"a a\nb b to={boundary_ns}\n")
    assert stream.run_follow().stdout == stream.merge_files()


def test_corrected_from_ends_the_gap_before_a_new_index(stream: DirectoryStream) -> None:
    stream.start_publishers("a")
    stream.start_mergers("a a\n")
    stream.wait_for_states(COMPLETE)
    write_each_slice(stream, "b/feed.stamps", 2)
    stream.start_command("b", "--runtime-dir", stream.runtime_directory, "publish", "b")
    restart_mergers(stream, "a a\nb b from=2020-01-01\n")
    stream.wait_for_states(["gap"] * 20)
    stream.start_merger(0, f"a a\nb b from={time.time_ns()}\n")
    stream.wait_for_states(COMPLETE)
    stream.kill_process("merger0")
    options = ["--output-dir=merger0", *stream.merger_options]
    assert "b has had from=TIME" in run_refused_merger(stream, "a a\nb b\n", *options)
    shutil.rmtree(stream.directory / "merger0")
    assert "c is new" in run_refused_merger(stream, "a a\nc c\n", *options)


def test_list_of_a_dead_or_outdated_merger_does_not_keep_a_removed_host(
    stream: DirectoryStream,
) -> None:
    stream.start_publishers("a")
    stream.start_mergers()
    stream.wait_for_states(["sealed"] * 20)
    stream.kill_process("merger1")
    start_merger_with_takeover(stream, f"a a\nb b to={stream.start_ns - SECOND_NS}\n")
    stream.wait_for_states(COMPLETE)
    stream.start_merger(0, "a a\n")
    stream.start_merger(1)
    end_ns = time.time_ns() + 2 * SECOND_NS
    assert stream.run_command("follow", *stream.merger_options, "--to", end_ns).returncode == 0


def test_late_event_whose_file_is_gone_gives_a_complete_slice_a_counted_gap(
    stream: DirectoryStream,
) -> None:
    stream.start_publishers("a")
    (stream.directory / "sources").write_text("a a\n")
    stream.merger_options = ["--merger=merger0"]
    arguments = ["--sources=sources", "--output-dir=merger0", "--metrics-listen=127.0.0.1:0"]
    with start_program(
        *("curlewctl", "stream", *arguments, "--from", stream.start_ns),
        cwd=stream.directory,
        stdout=subprocess.PIPE,
    ) as merger:
        assert merger.stdout
        metrics_url = f"http://{merger.stdout.readline().split()[-1]}/metrics"
        stream.wait_for_states(COMPLETE)
        with pause_processes([merger.pid]):
            write_each_slice(stream, "a/late.stamps", 1)
            # Another merger shows that the file is listed.
            probe = ["--sources=sources", "--output-dir=probe", "--from", stream.start_ns]
            stream.start_command("probe", "stream", *probe)
            options = ["--merger=probe", "--to", stream.start_ns + SLICE_NS]
            wait_until(
                lambda: "late.stamps" in stream.run_command("follow", *options).stdout, "the event"
            )
            stream.kill_process("a")
            (stream.directory / "a/late.stamps").rename(stream.directory / "archived")
        stream.wait_for_states(["gap", *COMPLETE[1:]])
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        wait_until(
            lambda: b'slices_total{state="gap"} 1\n' in opener.open(metrics_url).read(),
            "the metric",
        )
        (stream.directory / "archived").rename(stream.directory / "a/late.stamps")
        stream.wait_for_output(stream.merge_files())


def test_file_whose_name_was_reused_leaves_a_gap(stream: DirectoryStream) -> None:
    write_each_slice(stream, "a/feed.stamps", 1)
    stream.start_publishers()
    wait_until((stream.directory / "a/curlew-index/checkpoint").exists, "the index")
    stream.start_mergers()
    stream.wait_for_states(COMPLETE)
    stream.remove_mergers()
    (stream.directory / "a/feed.stamps").unlink()
    stream.write_file("a/feed.stamps", [time.time_ns()] * 100)
    stream.start_mergers()
    stream.wait_for_states(["gap", *COMPLETE[1:]])


@pytest.mark.parametrize("is_truncated", [False, True])
def test_absent_bytes_give_a_gap_only_once_the_publisher_could_have_listed_a_rename(
    stream: DirectoryStream, is_truncated: bool
) -> None:
    write_each_slice(stream, "a/feed.stamps", 1)
    stream.start_publishers()
    stream.start_mergers()
    stream.wait_for_states(COMPLETE)
    stream.remove_mergers()
    path = stream.directory / "a/feed.stamps"
    with pause_processes([stream.processes["a"].pid]):
        os.truncate(path, 200) if is_truncated else path.rename(path.with_stem("renamed"))
        stream.start_mergers()
        assert stream.read_manifests()[0]["state"] == "sealed"
    stream.wait_for_states(["gap" if is_truncated else "complete", *COMPLETE[1:]])


def test_source_whose_disk_is_unmounted_after_its_listing_has_no_gap(
    stream: DirectoryStream,
) -> None:
    is_unmounted = threading.Event()

    class UnmountingHandler(http.server.SimpleHTTPRequestHandler):
        def do_GET(self) -> None:  # noqa: N802
            if self.path.endswith(".stamps"):
                is_unmounted.set()
            self.send_error(404) if is_unmounted.is_set() else super().do_GET()

    write_each_slice(stream, "a/feed.stamps")
    stream.start_publishers()
    stream.start_mergers()
    stream.wait_for_states(COMPLETE)
    stream.remove_mergers()
    handler = functools.partial(UnmountingHandler, directory=str(stream.directory / "a"))
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        stream.start_mergers(f"a http://127.0.0.1:{server.server_port}/\n")
        assert [manifest["state"] for manifest in stream.read_manifests()] == ["sealed"] * 20
        assert is_unmounted.is_set()
        server.shutdown()


def test_slices_that_were_completed_after_a_rollback_get_a_gap_once_it_is_detected(
    stream: DirectoryStream,
) -> None:
    def follow_next_second(from_ns: int, *mergers: str) -> int:
        options = [*(mergers or stream.merger_options), "--from", from_ns]
        return stream.run_command("follow", *options, "--to", from_ns + SECOND_NS).returncode

    listing, snapshot = stream.directory / "a/curlew-index/listing", stream.directory / "snapshot"
    stream.start_publishers("a")
    stream.start_mergers("a a\n")
    stream.wait_for_states(COMPLETE)
    for name in ("merger0", "a"):
        stream.kill_process(name)
    snapshot.hardlink_to(listing)  # A snapshot of the block device preserves the inode.
    stream.start_publishers("a")
    # Only merger 1, which owns this slice, reads the later listings.
    observed_ns = (time.time_ns() // SECOND_NS + 2) * SECOND_NS + SLICE_NS
    observed = ["--from", observed_ns, "--to", observed_ns + SLICE_NS]
    assert stream.run_command("follow", "--merger=merger1", *observed).returncode == 0
    for name in ("merger1", "a"):
        stream.kill_process(name)
    (stream.directory / "merger1").rename(stream.directory / "unreachable")
    snapshot.replace(listing)
    lost_ns = time.time_ns() + SECOND_NS
    stream.start_publishers("a")
    start_merger_with_takeover(stream, "a a\n")
    assert follow_next_second(lost_ns, "--merger=merger0") == 0
    (stream.directory / "unreachable").rename(stream.directory / "merger1")
    stream.start_merger(1, "a a\n")
    wait_until(lambda: follow_next_second(lost_ns) == 1, "the gap")
    wait_until(
        lambda: stream.run_command("follow", *stream.merger_options, *observed).returncode == 0,
        "the slice from before the rollback",
    )
    stream.wait_for_states(COMPLETE)
    stream.kill_process("a")
    shutil.rmtree(listing.parent)
    stream.start_publishers("a")  # With --since.
    wait_until(lambda: follow_next_second(lost_ns) == 0, "the end of the gap")


def test_union_with_a_revision_that_skipped_a_damaged_block_has_every_event(
    stream: DirectoryStream,
) -> None:
    path = stream.directory / "a/feed.stamps"
    curlew.Clock(stream.runtime_directory).now()  # The writer's watermark needs a clock.
    with curlew.StampWriter(path) as writer:
        for event_id in range(210):
            time_ns = stream.start_ns + (10 + event_id) * 10**6 + event_id**3 % 1000
            writer.append_stamp(curlew.Stamp(time_ns, time_ns - 1000, time_ns + 1000), event_id)
            if event_id == 9:
                writer.flush()
                stream.start_publishers()
                stream.start_mergers()
                stream.wait_for_states(COMPLETE)
                stream.remove_mergers()
    expected = stream.merge_files()
    stream.kill_process("a")
    contents = bytearray(path.read_bytes())
    contents[128 + 112] ^= 1  # The first block's payload.
    path.write_bytes(contents)
    shutil.rmtree(stream.directory / "a/curlew-index")
    stream.start_publishers("a")
    stream.start_mergers()
    copy = ["--merger=merger1", "--sealed", "--from", stream.start_ns]
    end = ["--to", stream.start_ns + SLICE_NS]
    wait_until(
        lambda: stream.run_command("follow", *copy, *end).stdout.count("\n") == 201, "a copy"
    )
    stream.kill_process("merger0")
    shutil.rmtree(stream.directory / "merger0")
    (stream.directory / "old-merger0").rename(stream.directory / "merger0")
    stream.start_merger(0)
    wait_until(lambda: stream.read_manifests()[0]["event_count"] == 210, "the union")
    assert stream.run_command("follow", *copy[2:], *end, *stream.merger_options).stdout == expected


def test_location_of_another_source_duplicates_no_event(stream: DirectoryStream) -> None:
    write_each_slice(stream, "b/feed.stamps")
    (stream.directory / "alias").symlink_to("b")
    stream.start_publishers()
    stream.start_mergers()
    expected = stream.merge_files()
    stream.wait_for_output(expected)
    restart_mergers(stream, "a alias\nb b\n")
    live_ns = time.time_ns() + SECOND_NS
    options = [*stream.merger_options, "--from", live_ns, "--to", live_ns + SECOND_NS]
    assert "lacks a" in stream.run_command("follow", *options, "--sealed").stderr
    restart_mergers(stream, "a a\nb b\n")
    assert stream.run_command("follow", *options).returncode == 0
    assert stream.run_follow().stdout == expected


def test_copy_of_a_file_on_another_host_duplicates_no_event(stream: DirectoryStream) -> None:
    write_each_slice(stream, "a/feed.stamps")
    expected = stream.merge_files()
    shutil.copy(stream.directory / "a/feed.stamps", stream.directory / "b")
    stream.start_publishers()
    stream.start_mergers()
    stream.wait_for_states(COMPLETE)
    event_ids = [line.split(",")[3] for line in stream.run_follow().stdout.splitlines()]
    assert event_ids == [line.split(",")[3] for line in expected.splitlines()]


def test_number_in_the_name_of_a_file_without_rotation_stays_in_its_source(
    stream: DirectoryStream,
) -> None:
    write_each_slice(stream, "a/orders.20270110.stamps")
    stream.start_publishers()
    stream.start_mergers()
    assert stream.run_follow().stdout.count(",a/orders.20270110.stamps,") == 20


def test_removal_of_a_merger_with_the_only_copies_is_refused(stream: DirectoryStream) -> None:
    stream.start_publishers()
    stream.start_mergers("a a\nb b\n", "--copies=1")
    stream.wait_for_states(COMPLETE)
    stream.kill_process("merger0")
    message = run_refused_merger(stream, "a a\nb b\n", "--output-dir=merger0")
    assert "1 of 2 mergers were removed" in message


def test_stream_without_its_settings_keeps_its_start_and_its_slices(
    stream: DirectoryStream,
) -> None:
    stream.start_ns -= 1000 * SLICE_NS  # The retention deletes groups of 1,000 slices.
    write_each_slice(stream, "a/feed.stamps")
    expected = stream.merge_files()
    stream.start_publishers("a")
    start_bare_merger(stream, "--from", stream.start_ns, "--to", stream.start_ns + 10 * SECOND_NS)
    assert stream.processes.pop("merger0").wait(60) == 0
    for name in ("a/feed.stamps", "merger0/settings", "merger0/status"):
        (stream.directory / name).unlink()
    start_bare_merger(stream, "--retention=7d")
    live_ns = time.time_ns() + 3 * SECOND_NS
    options = ["--merger=merger0", "--from", live_ns, "--to", live_ns + SLICE_NS]
    assert stream.run_command("follow", *options).returncode == 0
    assert stream.run_follow().stdout == expected


def test_retention_runs_although_the_first_write_fails(stream: DirectoryStream) -> None:
    stream.start_ns -= 2000 * SLICE_NS
    stream.start_publishers("a")
    start_bare_merger(stream, "--from", stream.start_ns, "--to", stream.start_ns + SECOND_NS)
    assert stream.processes.pop("merger0").wait(60) == 0
    os.makedirs(stream.directory / "merger0/settings.next/blocked")
    start_bare_merger(stream, "--retention=60s")
    assert stream.processes.pop("merger0").wait(60) == 1
    assert list(stream.directory.glob("merger0/slices/*/*")) == []


def test_new_stream_starts_after_the_index_of_its_source(stream: DirectoryStream) -> None:
    start_bare_merger(stream, "--slice-length=2s")
    stream.start_command("a", "--runtime-dir", stream.runtime_directory, "publish", "a")
    end_ns = time.time_ns() + 5 * SECOND_NS
    result = stream.run_command("follow", "--merger=merger0", "--to", end_ns)
    assert result.returncode == 0, result.stderr
