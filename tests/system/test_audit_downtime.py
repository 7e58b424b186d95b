"""Tests the audit of answers that the clock page gave while no daemon was running."""

import json
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from curlew_daemon import Host
from programs import wait_until
from scripted_server import get_addresses, start_scripted_servers


def format_time(time_ns: int) -> str:
    return datetime.fromtimestamp(time_ns / 1e9, UTC).isoformat()


def run_until_downtime(host: Host) -> int:
    """Runs the daemon until its holdover lasts, stops it, and returns a time 3 s later."""
    with host.start_daemon() as daemon:
        wait_until(lambda: (host.query_json("now")["rate_bound_ppb"] or 1e9) < 1e5, "a rate")
        daemon.terminate()
        daemon.wait(timeout=60)
    time.sleep(3)
    return time.time_ns()


def restart_and_audit(host: Host, end_ns: int) -> tuple[int, Any]:
    """Returns the exit code and the report for the 100 ms before `end_ns`."""
    with host.start_daemon() as daemon:
        host.wait_for_status(process_id=daemon.pid)
        wait_until(lambda: "silent" not in host.get_verdicts(), "a reply from each server")
        daemon.terminate()
        daemon.wait(timeout=60)
    result = host.run_control(
        *("audit", "--state-dir", host.state_directory, "--tolerance=1ms", "--json"),
        *("--from", format_time(end_ns - 10**8), "--to", format_time(end_ns)),
        "--fail-on-violation",
    )
    return result.returncode, json.loads(result.stdout)


def test_downtime_after_local_clocks_is_untraceable(tmp_path: Path) -> None:
    with start_scripted_servers(3) as servers:
        for server in servers:
            server.header = server.header._replace(reference_id=b"LOCL")
        host = Host(tmp_path, get_addresses(servers), 'poll_interval = "100ms"')
        end_ns = run_until_downtime(host)
        for server in servers:
            server.header = server.header._replace(reference_id=b"GPS\0")
        exit_code, report = restart_and_audit(host, end_ns)
    assert exit_code == 3, report


def test_downtime_before_false_declarations_are_removed_is_contradicted(tmp_path: Path) -> None:
    with start_scripted_servers(3) as servers:
        for server in servers:
            server.forward_delay_ns, server.reverse_delay_ns = 9_950_000, 10_070_000
        host = Host(tmp_path, get_addresses(servers), 'poll_interval = "100ms"')
        config = host.config_path.read_text()
        # The error is too small to show as a step of the servers.
        host.config_path.write_text(
            config.replace("[[server]]\n", '[[server]]\nmin_delay = "10ms"\n')
        )
        end_ns = run_until_downtime(host)
        host.config_path.write_text(config)
        for server in servers:
            server.forward_delay_ns = server.reverse_delay_ns = 0
        exit_code, report = restart_and_audit(host, end_ns)
    assert (exit_code, report["within_tolerance"]) == (3, 0), report


def test_last_block_shows_an_orderly_stop(tmp_path: Path) -> None:
    with start_scripted_servers(3) as servers:
        host = Host(tmp_path, get_addresses(servers))
        with host.start_daemon() as daemon:
            host.wait_for_status(process_id=daemon.pid)
            daemon.terminate()
            daemon.wait(timeout=60)
    (path,) = host.state_directory.glob("history/*")
    blocks = path.read_bytes().split(b"CURLEWHB")
    # The flag precedes the checksum.
    assert [block[-5] for block in blocks[1:]] == [1] * (len(blocks) - 2) + [0]
