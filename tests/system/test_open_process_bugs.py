"""Expected failures of the daemon, the library and the bench in unusual process environments."""

import os
import resource
import subprocess
import time
from pathlib import Path

import pytest
from curlew_daemon import Host, start_local_servers
from namespaces import requires_mount_namespace
from open_bug import expect_open_bug
from process_exit import wait_for_exit
from programs import build_command, run_program, start_program, wait_until
from test_server_names import ADDRESSES, start_daemon, start_servers, write_hosts


def test_daemon_with_closed_standard_descriptors_keeps_its_log_out_of_the_page(
    tmp_path: Path,
) -> None:
    with start_local_servers(1) as addresses:
        host = Host(tmp_path, addresses)
        host.program = ["/bin/sh", "-c", 'exec "$@" >&- 2>&-', "sh", *build_command("curlewd")]
        page_path = host.runtime_directory / "clock"
        with host.start_daemon(stdin=subprocess.DEVNULL) as daemon:
            wait_until(page_path.exists, "the clock page")
            has_log_in_page = False
            if Path(f"/proc/{daemon.pid}/fd/2").samefile(page_path):
                has_log_in_page = wait_until(
                    lambda: b"Z info: " in page_path.read_bytes(), "a log line in the page"
                )
    expect_open_bug(
        has_log_in_page,
        is_correct=not has_log_in_page,
        has_symptom=has_log_in_page,
        journal_file="journal/bug-closed-stderr-logs-into-page.md",
    )


@requires_mount_namespace
def test_reader_without_proc_sys_gets_time(tmp_path: Path) -> None:
    def run_with_proc(mount_options: str, *command: str) -> subprocess.CompletedProcess[str]:
        script = f'mount -t proc -o {mount_options} proc /proc && exec "$@"'
        unshare = ("/usr/bin/unshare", "--mount", "--pid", "--fork")
        return run_program(*unshare, "sh", "-c", script, "sh", *command)

    if (probe := run_with_proc("subset=pid", "test", "!", "-e", "/proc/sys")).returncode != 0:
        pytest.skip(f"/proc cannot be mounted with subset=pid: {probe.stderr}")
    with start_local_servers(1) as addresses:
        host = Host(tmp_path, addresses)
        with host.start_daemon():
            host.wait_for_rate()
            command = build_command("curlewctl", "--runtime-dir", host.runtime_directory, "now")
            wait_until(lambda: run_with_proc("rw", *command).returncode == 0, "the control's time")
            result = run_with_proc("subset=pid", *command)
    expect_open_bug(
        result,
        is_correct=result.returncode == 0,
        has_symptom=result.stdout == "unsynchronized\n",
        journal_file="journal/bug-clock-needs-proc-sys.md",
    )


@requires_mount_namespace
def test_polls_resume_after_a_failover_without_free_descriptors(tmp_path: Path) -> None:
    request_ports: list[int] = []

    def record_request(port: int) -> int:
        request_ports.append(port)
        return 0

    write_hosts(tmp_path, {"time.invalid": ADDRESSES})
    with start_servers() as servers:
        host = Host(tmp_path, [f"time.invalid:{servers[0].port}"], 'poll_interval = "250ms"')
        with start_daemon(host) as daemon:
            host.wait_for_rate()
            limits = resource.prlimit(daemon.pid, resource.RLIMIT_NOFILE)
            resource.prlimit(daemon.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
            for server in servers:
                server.is_silent = True
            wait_until(lambda: count_udp_sockets(daemon.pid) == 0, "the failover")
            for server in servers:
                server.draw_extra_delay_ns, server.is_silent = record_request, False
            time.sleep(1)  # The servers drain their receive queues.
            request_ports.clear()
            time.sleep(3)
            request_count = len(request_ports)
            assert daemon.poll() is None
    expect_open_bug(
        request_count,
        is_correct=request_count > 0,
        has_symptom=request_count == 0,
        journal_file="journal/bug-failover-without-descriptors.md",
    )


def count_udp_sockets(process_id: int) -> int:
    rows = Path("/proc/net/udp").read_text().splitlines()[1:]
    udp_targets = {f"socket:[{row.split()[9]}]" for row in rows}
    paths = Path(f"/proc/{process_id}/fd").iterdir()
    return sum(Path(os.path.realpath(path)).name in udp_targets for path in paths)
