"""The audit fails the time in which a new reader found no clock page."""

import json
from datetime import UTC, datetime
from pathlib import Path

import curlew
from curlew_daemon import Host, start_local_servers
from programs import run_program, wait_until


def test_time_without_a_clock_page_is_unsynchronized(tmp_path: Path) -> None:
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses)
        with host.start_daemon() as daemon:
            host.wait_for_rate()
            clock = curlew.Clock(host.runtime_directory)
            page_path = host.runtime_directory / "clock"

            def read_during_deletion() -> curlew.Stamp | None:
                page_path.unlink(missing_ok=True)
                stamp = clock.read().stamp
                return None if page_path.exists() else stamp

            stamp = wait_until(read_during_deletion, "an answer while the page is missing")
            wait_until(page_path.exists, "the restored page")
            daemon.terminate()
            daemon.wait(60)
    period = [
        f"--{name}={datetime.fromtimestamp(time_ns // 10**9, UTC):%FT%T}.{time_ns % 10**9:09}Z"
        for name, time_ns in (("from", stamp.time_ns), ("to", stamp.time_ns + 1000))
    ]
    arguments = ("audit", "--json", "--state-dir", host.state_directory, *period)
    report = json.loads(run_program("curlewctl", *arguments).stdout)
    assert report["unsynchronized_ns"] == report["duration_ns"] > 0
