"""A reader of the replicated store waits or fails if the primary may have lost rows."""

import contextlib
import subprocess
from pathlib import Path

import pytest
from postgres_nodes import Cluster, block_archives, wait_for_batches_on_every_node
from programs import SOURCE_DIRECTORY, run_program, start_program, wait_until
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
