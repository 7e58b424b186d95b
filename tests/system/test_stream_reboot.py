"""Tests reboots with an unclosed writer, which a merger can tell from a rollback only if it has
read the host until then."""

import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from curlew_daemon import Host, start_local_servers
from namespaces import requires_mount_namespace
from open_bug import expect_open_bug
from programs import SOURCE_DIRECTORY, build_command, start_program, stop_process, wait_until
from test_containers import make_boot_prefix
from test_stream_changes import SECOND_NS, DirectoryStream, daemon_host, stream

__all__ = ["daemon_host", "stream"]

WRITER_SCRIPT = f"""
import sys, time
sys.path.insert(0, {str(SOURCE_DIRECTORY / "python")!r})
import curlew
clock = curlew.Clock(sys.argv[1])
writer = curlew.StampWriter(sys.argv[2])
while True:
    writer.append_event(clock, 0)
    time.sleep(0.01)
"""


@requires_mount_namespace
@pytest.mark.parametrize("is_observed", [True, False])
def test_reboot_has_a_gap_only_if_no_merger_saw_the_end_of_the_boot(
    stream: DirectoryStream, tmp_path: Path, is_observed: bool
) -> None:
    def follow_until(end_ns: int) -> int:
        return stream.run_command("follow", *stream.merger_options, "--to", end_ns).returncode

    stream.start_publishers("a")
    stream.start_mergers("a a\n")
    writer_command = ["-c", WRITER_SCRIPT, stream.runtime_directory, tmp_path / "a/feed.stamps"]
    with start_program(sys.executable, *writer_command) as writer:
        wait_until((tmp_path / "a/feed.stamps").exists, "the file")
        assert follow_until(time.time_ns() + SECOND_NS) == 0
        for name in ("merger0", "merger1"):
            stream.kill_process(name)
        # The others get the observations of this merger only if the reboot is to be observed.
        witness = ["--sources=sources0", "--output-dir=witness", "--from", time.time_ns()]
        stream.start_command("witness", "stream", *witness)
        follow = ["follow", "--merger=witness", "--to"]
        assert stream.run_command(*follow, time.time_ns() + 3 * SECOND_NS).returncode == 0
        writer.send_signal(signal.SIGSTOP)  # The publisher must not see its end.
        assert stream.run_command(*follow, time.time_ns() + SECOND_NS, "--sealed").returncode == 0
        stream.kill_process("a")
        stop_process(writer)
    stream.kill_process("witness")
    if is_observed:
        (tmp_path / "witness/observations").replace(tmp_path / "merger1/observations")
    lost_ns = time.time_ns() + SECOND_NS
    wait_until(lambda: time.time_ns() > lost_ns + SECOND_NS, "the downtime")

    (tmp_path / "boot").mkdir()
    prefix = make_boot_prefix(tmp_path)
    with start_local_servers(1) as addresses:
        host = Host(tmp_path / "boot", addresses)
        options = ["--runtime-dir", host.runtime_directory]
        with (
            start_program(*prefix, *build_command("curlewd", "--config", host.config_path)),
            start_program(
                *prefix, *build_command("curlewctl", *options, "publish", tmp_path / "a")
            ),
        ):
            stream.start_mergers("a a\n")
            assert follow_until(lost_ns) == (0 if is_observed else 1)
            end_ns = time.time_ns()
            stream.start_merger(0, "a a\n", "--accept-reboots-before", end_ns)
            wait_until(lambda: follow_until(end_ns) == 0, "the end of the gap")


@requires_mount_namespace
@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
def test_unobserved_reboot_without_a_writer_has_a_gap_unless_the_publisher_has_stopped(
    stream: DirectoryStream, tmp_path: Path, stop_signal: signal.Signals
) -> None:
    stream.start_publishers("a")
    wait_until((tmp_path / "a/curlew-index/listing").exists, "the index")
    stop_process(stream.processes.pop("a"), stop_signal)
    boot_ns = time.time_ns() + 2 * SECOND_NS
    wait_until(lambda: time.time_ns() > boot_ns, "the downtime")
    (tmp_path / "boot").mkdir()
    prefix = make_boot_prefix(tmp_path)
    with start_local_servers(1) as addresses:
        host = Host(tmp_path / "boot", addresses)
        publish = ["--runtime-dir", host.runtime_directory, "publish", tmp_path / "a"]
        with (
            start_program(*prefix, *build_command("curlewd", "--config", host.config_path)),
            start_program(*prefix, *build_command("curlewctl", *publish)),
        ):
            stream.start_mergers("a a\n")
            end_ns = time.time_ns() + SECOND_NS
            result = stream.run_command("follow", *stream.merger_options, "--to", end_ns)
    assert result.returncode == (0 if stop_signal == signal.SIGTERM else 1), result.stderr


def test_unobserved_rollback_without_a_reboot_has_a_gap(stream: DirectoryStream) -> None:
    stream.start_publishers("a")
    stream.start_mergers("a a\n")
    stream.wait_for_states(["complete"] * 20)
    for name in ("merger0", "merger1", "a"):
        stream.kill_process(name)
    # Hard links preserve the inodes, as a snapshot of the block device does.
    subprocess.run(["cp", "-al", "a", "snapshot"], cwd=stream.directory, check=True)
    lost_ns = time.time_ns() + SECOND_NS
    stream.write_file("a/lost.stamps", [lost_ns])
    shutil.rmtree(stream.directory / "a")
    (stream.directory / "snapshot").rename(stream.directory / "a")
    stream.start_publishers("a")
    stream.start_mergers("a a\n")
    result = stream.run_command("follow", *stream.merger_options, "--to", lost_ns + SECOND_NS)
    expect_open_bug(
        result,
        is_correct=result.returncode == 1,
        has_symptom=result.returncode == 0 and "lost.stamps" not in result.stdout,
        journal_file="bug-unobserved-rollback-looks-idle.md",
    )
