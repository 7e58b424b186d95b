"""After an accepted backward jump, readers move to a new page file."""

import contextlib
import os
import shutil
import signal
import time
from pathlib import Path

import curlew
import pytest
from curlew_daemon import Host, start_with_injection
from namespaces import requires_mount_namespace
from programs import build_command, start_program, wait_until
from scripted_server import get_addresses, start_scripted_servers


@pytest.mark.parametrize("deletion", ["none", "under_daemon", "between_daemons"])
def test_backward_consent_moves_readers_to_a_new_page_file(tmp_path: Path, deletion: str) -> None:
    with start_scripted_servers(3) as servers:
        host = Host(tmp_path, get_addresses(servers))
        page_path = host.runtime_directory / "clock"
        clock = curlew.Clock(host.runtime_directory)
        with contextlib.ExitStack() as stack:
            daemon = stack.enter_context(host.start_daemon())
            stamp_before = wait_until(clock.now, "an answer")
            inode_before = page_path.stat().st_ino
            for server in servers:
                server.offset_ns = -3600 * 10**9
            host.wait_for_status(limit="behind_served_time")
            if deletion == "between_daemons":
                daemon.terminate()
                daemon.wait(60)
            if deletion != "none":
                page_path.unlink()
            if deletion == "between_daemons":
                daemon = stack.enter_context(host.start_daemon())
            wait_until(page_path.exists, "a page")
            host.wait_for_status(limit="behind_served_time", process_id=daemon.pid)
            # A reader looks for a new file every 250 ms.
            time.sleep(0.3)
            assert clock.now() is None
            # A page that has never answered needs no successor.
            if deletion != "between_daemons":
                inode_before = page_path.stat().st_ino
            assert host.run_control("accept-jump").returncode == 0
            host.wait_for_rate()
            time.sleep(0.3)
            stamp = clock.now()
            assert stamp is not None
            assert stamp.time_ns < stamp_before.time_ns
            assert page_path.stat().st_ino != inode_before


@requires_mount_namespace
def test_backward_consent_is_refused_without_space_for_a_new_page_file(tmp_path: Path) -> None:
    script = 'mkdir run; mount -t tmpfs -o size=1m,mode=755 none run; exec "$@"'
    with start_scripted_servers(3) as servers:
        host = Host(tmp_path, get_addresses(servers))
        with start_program(
            *("/usr/bin/unshare", "--mount", "sh", "-ec", script, "sh"),
            *build_command("curlewd", "--config", host.config_path),
            cwd=tmp_path,
        ) as daemon:
            host.runtime_directory = Path(f"/proc/{daemon.pid}/root{host.runtime_directory}")
            host.wait_for_quorum()
            for server in servers:
                server.offset_ns = -3600 * 10**9
            host.wait_for_status(limit="behind_served_time")
            inode_before = (host.runtime_directory / "clock").stat().st_ino
            filler_path = host.runtime_directory / "filler"
            with pytest.raises(OSError, match="No space"):
                filler_path.write_bytes(bytes(2**21))
            assert host.run_control("accept-jump").returncode == 1
            assert host.query_json("now")["time_ns"] is None
            filler_path.unlink()
            assert host.run_control("accept-jump").returncode == 0
            host.wait_for_sync()
            assert (host.runtime_directory / "clock").stat().st_ino != inode_before


def test_restart_after_a_backward_consent_needs_no_further_page_file(tmp_path: Path) -> None:
    with start_scripted_servers(3) as servers:
        host = Host(tmp_path, get_addresses(servers))
        page_path = host.runtime_directory / "clock"
        with host.start_daemon() as daemon:
            host.wait_for_quorum()
            for server in servers:
                server.offset_ns = -3600 * 10**9
            host.wait_for_status(limit="behind_served_time")
            inode_before = page_path.stat().st_ino
            # The kill follows the rename of the new file, and precedes the next segment.
            with start_program(
                *("/usr/bin/strace", "-o", os.devnull, "-p", daemon.pid, "-P", page_path),
                "--inject=mmap:signal=SIGKILL",
            ):
                status_path = Path(f"/proc/{daemon.pid}/status")
                wait_until(lambda: "TracerPid:\t0\n" not in status_path.read_text(), "strace")
                with start_program(
                    "curlewctl", "--runtime-dir", host.runtime_directory, "accept-jump"
                ):
                    assert daemon.wait(60) == -signal.SIGKILL
        assert page_path.stat().st_ino != inode_before
        shutil.rmtree(host.state_directory)
        with start_with_injection(
            host, host.runtime_directory / "clock.new", "fallocate:error=ENOSPC"
        ) as daemon:
            host.wait_for_status(process_id=daemon.pid, state="serving")


def test_kill_during_a_backward_consent_still_gives_a_new_page_file(tmp_path: Path) -> None:
    with start_scripted_servers(3) as servers:
        host = Host(tmp_path, get_addresses(servers))
        page_path = host.runtime_directory / "clock"
        with start_with_injection(
            host, host.runtime_directory / "clock.new", "/^rename:signal=SIGKILL"
        ) as daemon:
            host.wait_for_quorum()
            for server in servers:
                server.offset_ns = -3600 * 10**9
            host.wait_for_status(limit="behind_served_time")
            inode_before = page_path.stat().st_ino
            with start_program("curlewctl", "--runtime-dir", host.runtime_directory, "accept-jump"):
                assert daemon.wait(60) == -signal.SIGKILL
        shutil.rmtree(host.state_directory)
        with host.start_daemon() as daemon:
            host.wait_for_status(process_id=daemon.pid, state="serving")
            assert page_path.stat().st_ino != inode_before
