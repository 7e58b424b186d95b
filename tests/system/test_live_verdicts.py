"""The verdict of a live run whose bench, servers or store fail."""

import contextlib
import os
import re
import signal
import sqlite3
import subprocess
import time
from pathlib import Path

import pytest
from live_bench import (
    HOST_COUNT,
    SERVER_COUNT,
    read_score,
    start_live_bench,
    wait_for_children,
    write_scenario,
)
from namespaces import requires_mount_namespace
from programs import build_command, pause_processes, start_program, wait_until
from recorded_runs import read_sqlite_batches, record_run

# At any moment, some replies are on their way to each daemon.
SLOW_ROUTES = (0, 'kind = "route_change", reverse = "400ms"')


def wait_for_scored_period(bench: subprocess.Popen[str], directory: Path) -> None:
    """The first batch after the header follows the warmup by 5 s."""
    wait_for_children(bench, "curlew-bench-daemon", HOST_COUNT)

    def has_scored_batch() -> bool:
        # The daemons can start before the store has its tables.
        with contextlib.suppress(sqlite3.OperationalError):
            return len(read_sqlite_batches(directory / "curlew-results.db")) > 1
        return False

    wait_until(has_scored_batch, "a batch")


# The pause ends after the overdue steps are abandoned, or leaves fewer than 100 of them late.
@pytest.mark.parametrize("pause_seconds", [16, 8])
def test_paused_bench_is_invalid(tmp_path: Path, pause_seconds: int) -> None:
    with start_live_bench(write_scenario(tmp_path, 14)) as bench:
        wait_for_scored_period(bench, tmp_path)
        bench.send_signal(signal.SIGSTOP)
        time.sleep(pause_seconds)
        bench.send_signal(signal.SIGCONT)
        score = read_score(bench, expected_exit_code=1)
    assert score["verdict"] == "invalid"
    assert any("could not keep up" in reason for reason in score["invalid_reasons"])
    assert any("packets" not in reason for reason in score["invalid_reasons"])


def test_replies_that_the_daemons_read_late_make_the_run_invalid(tmp_path: Path) -> None:
    with start_live_bench(write_scenario(tmp_path, 20, SLOW_ROUTES)) as bench:
        wait_for_scored_period(bench, tmp_path)
        daemons = wait_for_children(bench, "curlew-bench-daemon", HOST_COUNT)
        for process_id in daemons:
            os.kill(process_id, signal.SIGSTOP)
        time.sleep(7)
        for process_id in daemons:
            os.kill(process_id, signal.SIGCONT)
        score = read_score(bench, expected_exit_code=1)
    assert any("reads were more than 1 s late" in reason for reason in score["invalid_reasons"])


def test_pause_of_the_scenario_is_no_lag_of_the_bench(tmp_path: Path) -> None:
    pause = (3, 'kind = "pause", duration = "7s"')
    with start_live_bench(write_scenario(tmp_path, 13, SLOW_ROUTES, pause)) as bench:
        score = read_score(bench, expected_exit_code=0)
    assert 0 < score["metrics"]["max_read_lag_ns"] < 5e9
    assert score["metrics"]["max_timer_lag_ns"] < 5e9


def test_suspend_breaks_no_promise(tmp_path: Path) -> None:
    """The daemons of three hosts run, and the others are dead or paused at the resume."""
    scenario = write_scenario(
        tmp_path,
        14,
        (1, 'kind = "restart", mode = "crash", duration = "8s", hosts = [0, 2]'),
        (1, 'kind = "pause", duration = "8s", hosts = [3, 5]'),
        (2, 'kind = "suspend", duration = "5s"'),
    )
    with start_live_bench(scenario) as bench:
        score = read_score(bench, expected_exit_code=0)
    assert score["coverage"] == score["worst_host_stamp_coverage"] == 1
    assert score["availability"] < 1


def test_default_mode_of_the_daemon_keeps_the_promises(tmp_path: Path) -> None:
    scenario = write_scenario(
        tmp_path,
        14,
        (1, 'kind = "server_error", step = "2ms", servers = ["a1", "b1"]'),
        (3, 'kind = "restart", mode = "crash", duration = "2s"'),
    )
    text = re.sub(r'(site = "[ab]")}', r"\1, interleaved = false}", scenario.read_text())
    assert text.count("interleaved") == SERVER_COUNT
    scenario.write_text(text)
    with start_live_bench(scenario) as bench:
        score = read_score(bench, expected_exit_code=0)
    assert set(score["promises"].values()) == {"held"}
    assert score["coverage"] == score["availability"] == 1


@pytest.mark.parametrize(
    ("signal_number", "expected_reason"),
    [(signal.SIGKILL, "terminated by signal 9"), (signal.SIGSTOP, "was paused")],
)
def test_failed_server_makes_the_run_invalid(
    tmp_path: Path, signal_number: int, expected_reason: str
) -> None:
    with start_live_bench(write_scenario(tmp_path, 14)) as bench:
        wait_for_scored_period(bench, tmp_path)
        os.kill(wait_for_children(bench, "curlew-bench-server", SERVER_COUNT)[0], signal_number)
        score = read_score(bench, expected_exit_code=1)
    assert score["verdict"] == "invalid"
    assert score["metrics"]["process_failure_count"] == 1
    assert any(expected_reason in reason for reason in score["invalid_reasons"])


def test_daemon_that_exits_after_its_last_probe_makes_the_run_invalid(tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, 14)
    scenario.write_text(f'probe_interval = "14s"\n{scenario.read_text()}')
    with start_live_bench(scenario) as bench:
        wait_for_scored_period(bench, tmp_path)
        for process_id in wait_for_children(bench, "curlew-bench-daemon", HOST_COUNT):
            os.kill(process_id, signal.SIGKILL)
        score = read_score(bench, expected_exit_code=1)
    assert score["metrics"]["process_failure_count"] == HOST_COUNT


def test_stalled_daemons_make_the_run_invalid(tmp_path: Path) -> None:
    """No reply waits for them, because the servers are down."""
    with start_live_bench(write_scenario(tmp_path, 20, (0, 'kind = "server_outage"'))) as bench:
        wait_for_scored_period(bench, tmp_path)
        daemons = wait_for_children(bench, "curlew-bench-daemon", HOST_COUNT)
        with pause_processes(daemons):
            time.sleep(10)
        score = read_score(bench, expected_exit_code=1)
    assert score["verdict"] == "invalid"
    assert any("timers were more than 1 s late" in reason for reason in score["invalid_reasons"])


@requires_mount_namespace
def test_full_temporary_directory_makes_the_run_invalid(tmp_path: Path) -> None:
    (tmp_path / "disk").mkdir()
    # A tmpfs without a limit reports no free blocks, and is not full.
    script = "mount -t tmpfs -o size=32m none disk && TMPDIR=$PWD/disk"
    script += ' && mount -t tmpfs -o size=0 none /dev/shm && export TMPDIR && exec "$@"'
    command = build_command("curlew-bench", "live", write_scenario(tmp_path, 20), "--json")
    with start_program(
        *("/usr/bin/unshare", "--mount", "sh", "-c", script, "sh", *command),
        cwd=tmp_path,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    ) as bench:
        wait_for_scored_period(bench, tmp_path)
        with contextlib.suppress(OSError):
            Path(f"/proc/{bench.pid}/cwd/disk/filler").write_bytes(bytes(32 << 20))
        score = read_score(bench, expected_exit_code=1)
    assert any("disk was full" in reason for reason in score["invalid_reasons"])
    assert not any("shm was full" in reason for reason in score["invalid_reasons"])


def test_live_run_counts_alarms(tmp_path: Path) -> None:
    with start_live_bench(write_scenario(tmp_path, 25, (0, 'kind = "server_outage"'))) as bench:
        alarms = read_score(bench, expected_exit_code=0)["alarms"]
    assert alarms["quorum_lost"] == HOST_COUNT


def test_store_that_is_locked_at_the_start_does_not_stall_the_run(tmp_path: Path) -> None:
    record_run(tmp_path, "earlier")
    database = sqlite3.connect(tmp_path / "curlew-results.db", isolation_level=None)
    database.execute("BEGIN IMMEDIATE")
    with start_live_bench(write_scenario(tmp_path, 14)) as bench:
        with contextlib.closing(database):
            wait_for_children(bench, "curlew-bench-daemon", HOST_COUNT)
        score = read_score(bench, expected_exit_code=0)
    assert score["probe_count"] == 14 * HOST_COUNT
