"""A lost or slow client of the replicated store blocks no comparison and no repair."""

import contextlib
import os
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from postgres_nodes import (
    PSQL,
    Cluster,
    block_archives,
    get_table_path,
    list_other_indexes,
    run_query,
    wait_for_batches_on_every_node,
)
from programs import Process, pause_processes, start_program, wait_until
from recorded_runs import BatchRow, run_bench, start_recording

SELECT_WRITERS = (
    "SELECT pid FROM pg_locks"
    " WHERE relation = 'curlew_batches'::regclass AND mode = 'RowExclusiveLock'"
)
SELECT_COPIES = "SELECT 1 FROM pg_stat_progress_copy"
BEGIN_WRITE = "BEGIN; LOCK curlew_batches IN ROW EXCLUSIVE MODE;"


@contextlib.contextmanager
def start_session(url: str, script: str) -> Iterator[Process]:
    """The client runs `script`, and then waits for more on its standard input."""
    arguments = (f"{url}&target_session_attrs=primary", "--no-psqlrc", "--set=ON_ERROR_STOP=1")
    with start_program(PSQL, *arguments, stdin=subprocess.PIPE) as psql:
        print(script, file=psql.stdin, flush=True)
        yield psql


@contextlib.contextmanager
def start_idle_writer(cluster: Cluster, statement: str) -> Iterator[object]:
    """Yields the result of SELECT_WRITERS."""
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    with start_session(url, f"{BEGIN_WRITE} {statement};"):
        yield wait_until(lambda: cluster.query_node(primary, SELECT_WRITERS), "the lock")


@pytest.mark.parametrize("statement", ["SELECT 1", "SELECT pg_current_xact_id()"])
def test_writer_with_an_unresponsive_client_blocks_no_read_or_repair(
    cluster: Cluster, batches: set[BatchRow], tmp_path: Path, statement: str
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    with start_idle_writer(cluster, statement) as writers:
        assert "first" in run_bench(tmp_path, "results", "list", "--results", url)
        assert cluster.query_node(primary, SELECT_WRITERS) == writers
        assert cluster.query_node(primary, "DELETE FROM curlew_batches")
        wait_for_batches_on_every_node(cluster, batches)


def fill_toast_table(cluster: Cluster, primary: int) -> str:
    """Returns the name of the TOAST table."""
    assert cluster.query_node(
        primary,
        "INSERT INTO curlew_batches SELECT 'large', shard, sequence, is_last, checksum, 1,"
        " (SELECT string_agg(sha512(int4send(number)), '') FROM generate_series(1, 400) number)"
        " FROM curlew_batches",
    )
    ((table,),) = cluster.query_node(
        primary, "SELECT reltoastrelid::regclass FROM pg_class WHERE relname = 'curlew_batches'"
    )
    return table


@pytest.mark.usefixtures("batches")
def test_writer_with_an_unresponsive_client_blocks_no_rewrite(cluster: Cluster) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    table = fill_toast_table(cluster, primary)
    path = get_table_path(cluster, primary, table)
    dump_lock = "BEGIN; LOCK curlew_batches IN ACCESS SHARE MODE;"
    with start_session(url, dump_lock), start_idle_writer(cluster, "SELECT 1"):
        assert cluster.query_node(primary, "CHECKPOINT")
        os.truncate(path, 0)
        wait_until(lambda: get_table_path(cluster, primary, table) != path, "a rewrite", timeout=40)


@pytest.mark.usefixtures("batches")
def test_copy_with_an_unresponsive_client_blocks_no_read_or_restore(
    cluster: Cluster, tmp_path: Path
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    with start_session(url, "COPY curlew_batches FROM STDIN;"):
        wait_until(lambda: cluster.query_node(primary, SELECT_COPIES), "the COPY")
        assert "first" in run_bench(tmp_path, "results", "list", "--results", url)
    create_table = "CREATE TABLE restored (line text)"
    with start_session(url, f"BEGIN; {create_table}; COPY restored FROM STDIN;"):
        wait_until(lambda: cluster.query_node(primary, SELECT_COPIES), "the COPY")
        run_query(
            f"{url}&target_session_attrs=primary", f"SET lock_timeout = '90s'; {create_table}"
        )


@pytest.mark.usefixtures("batches")
def test_copy_that_progresses_or_blocks_no_session_is_not_terminated(cluster: Cluster) -> None:
    url = cluster.wait_for_url()
    restore_script = "BEGIN; CREATE TABLE restored (line text); COPY restored FROM STDIN;"
    with (
        start_session(url, restore_script) as paused_client,
        start_session(url, "BEGIN; COPY curlew_batches FROM STDIN;") as slow_client,
    ):
        for sequence in range(10):
            # The row exceeds the send buffer of libpq.
            row = ("slow", 0, sequence, 0, 0, 1, "x" * 30_000)
            print(*row, sep="\t", file=slow_client.stdin, flush=True)
            time.sleep(3)
        for client in (paused_client, slow_client):
            client.communicate("\\.\nCOMMIT;\n", timeout=120)
            assert client.returncode == 0


def test_overlapping_slow_writers_do_not_starve_a_repair(
    cluster: Cluster, batches: set[BatchRow]
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    with contextlib.ExitStack() as stack:

        def add_writer_and_query(statement: str) -> list[tuple[str, ...]]:
            stack.enter_context(start_session(url, f"{BEGIN_WRITE}\n\\! sleep 8\nCOMMIT;\n\\q"))
            time.sleep(1)
            return cluster.query_node(primary, statement)

        wait_until(lambda: add_writer_and_query(SELECT_WRITERS), "the lock")
        assert cluster.query_node(primary, "DELETE FROM curlew_batches")
        wait_until(lambda: add_writer_and_query("SELECT 1 FROM curlew_batches"), "the repair")
    wait_for_batches_on_every_node(cluster, batches)


@pytest.mark.usefixtures("batches")
def test_repair_that_cannot_succeed_terminates_no_slow_writer(cluster: Cluster) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    set_ready = "UPDATE pg_index SET indisready = {} WHERE indrelid = 'curlew_batches'::regclass"
    with block_archives(cluster):
        for statement in (
            set_ready.format("false"),
            "INSERT INTO curlew_batches SELECT run_id, shard, sequence, is_last, checksum, 1,"
            " 'different' FROM curlew_batches WHERE sequence = 1",
            set_ready.format("true"),
        ):
            assert cluster.query_node(primary, statement)
    wait_until(lambda: "is duplicated" in cluster.read_patroni_log(primary), "a failed repair")
    with start_session(url, f"{BEGIN_WRITE}\n" + "\\! sleep 1\nSELECT 1;\n" * 12) as client:
        client.communicate("COMMIT;\n", timeout=120)
        assert client.returncode == 0


@pytest.mark.usefixtures("batches")
def test_commit_that_is_terminated_in_its_wait_for_the_standby_is_not_acknowledged(
    cluster: Cluster, tmp_path: Path
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    statement = (
        "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    )
    with start_recording(tmp_path, "second", "--results", url) as recording:
        recording.wait_for_acknowledgements()
        with pause_processes(cluster.find_receiver_ids(list_other_indexes(primary))):
            recording.submit_batches(1)
            for _ in range(3):
                wait_until(lambda: cluster.query_node(primary, statement), "a waiting commit")
            assert len(recording.get_acknowledgements()) == 1
        recording.wait_for_acknowledgements()
        wait_for_batches_on_every_node(cluster, recording.get_acknowledgements())
