"""A reader of the replicated store waits or fails if the primary may have lost rows."""

import contextlib
import signal
import sqlite3
import subprocess
from pathlib import Path

import pytest
from postgres_nodes import (
    SELECT_CHECK_SESSIONS,
    Cluster,
    block_archives,
    find_archive,
    record_batches,
    wait_for_batches_on_every_node,
)
from programs import SOURCE_DIRECTORY, run_program, send_signal, start_program, wait_until
from recorded_runs import BatchRow, record_run, run_bench, start_recording
from test_postgres_archive import zero_table
from test_postgres_recovery import read_backup_script


def test_read_that_precedes_a_repair_fails_and_the_next_is_complete(
    cluster: Cluster, batches: set[BatchRow], tmp_path: Path
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    select_requests = "SELECT 1 FROM pg_locks WHERE locktype = 'advisory'"
    commands = {
        "listed": ("curlew-bench", "results", "list", "--results", url),
        "shown": ("curlew-bench", "results", "show", "shown", "--results", url),
        "dumped": ("/bin/bash", "-c", read_backup_script(url, tmp_path)),
    }
    for run_id, command in commands.items():
        with contextlib.ExitStack() as stack:
            with block_archives(cluster):
                record_run(tmp_path, run_id, "--results", url)  # Only the logs have this run.
                zero_table(cluster, primary)
                reader = stack.enter_context(
                    start_program(*command, cwd=SOURCE_DIRECTORY, stderr=subprocess.PIPE)
                )
                wait_until(
                    lambda reader=reader: (
                        reader.poll() is not None or cluster.query_node(primary, select_requests)
                    ),
                    "the end of the read",
                )
            assert "the tables were repaired" in reader.communicate(timeout=300)[1]
            assert reader.returncode != 0
        wait_for_batches_on_every_node(cluster, batches)
        # Another node may repeat the repair.
        wait_until(
            lambda command=command: run_program(*command, cwd=SOURCE_DIRECTORY).returncode == 0,
            "a confirmed read",
        )
    listing = run_bench(tmp_path, "results", "list", "--results", url)
    assert all(run_id in listing for run_id in commands)


@pytest.mark.usefixtures("batches")
def test_bench_reads_its_run_back_after_the_repair(cluster: Cluster, tmp_path: Path) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    cluster.kill_node(cluster.find_standby("async"))
    with start_recording(tmp_path, "second", "--results", url) as recording:
        recording.submit_batches(60)
        recording.wait_for_acknowledgements()
        assert cluster.query_node(primary, "DELETE FROM curlew_batches WHERE sequence = 1")
        assert recording.finish_run()["promises"]["results"] == "held"


@pytest.mark.usefixtures("batches")
@pytest.mark.parametrize(
    "is_archive_lost",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="journal/bug-store-read-without-last-copy.md",
            ),
        ),
    ],
)
def test_standby_that_copied_the_loss_does_not_confirm_a_read(
    cluster: Cluster, tmp_path: Path, is_archive_lost: bool
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    standby, third = cluster.find_standby("sync"), cluster.find_standby("async")
    third_ids = cluster.find_patroni_ids([third])
    send_signal(third_ids, signal.SIGSTOP)  # It would archive the rows of the primary's table.
    # A session of the paused Patroni would never end, and block_archives waits for that.
    cluster.query_node(
        primary, f"SELECT pg_terminate_backend(pid) FROM ({SELECT_CHECK_SESSIONS}) AS sessions"
    )
    statement = "SELECT pid FROM pg_stat_replication WHERE sync_state = 'async'"
    send_signal({int(row[0]) for row in cluster.query_node(primary, statement)}, signal.SIGSTOP)
    record_run(tmp_path, "hidden", "--results", url)
    ((name,),) = cluster.query_node(primary, "SELECT pg_walfile_name(pg_switch_wal())")
    record_run(tmp_path, "later", "--results", url)
    path = cluster.get_node_directory(standby) / f"postgresql/pg_wal/archive_status/{name}.done"
    wait_until(path.exists, "the archiving of the segment", 300)
    with contextlib.ExitStack() as stack:
        stack.enter_context(block_archives(cluster, [primary, standby]))
        assert cluster.query_node(primary, "DELETE FROM curlew_batches WHERE run_id = 'hidden'")
        cluster.kill_node(primary)
        send_signal(third_ids, signal.SIGCONT)
        if is_archive_lost:
            stack.close()
            database = sqlite3.connect(find_archive(cluster, standby), timeout=60)
            stack.enter_context(contextlib.closing(database)).executescript("DELETE FROM rows")
        cluster.expire_leader_lease(primary, standby)
        record_batches(tmp_path, "last", url)
        result = run_program("curlew-bench", "results", "show", "hidden", "--results", url)
    assert "the nodes have not compared the tables" in result.stderr
