"""Conditions under which PostgreSQL or Patroni would lose an acknowledged commit."""

import shutil
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from postgres_cluster.node import POSTGRESQL_PROGRAMS, Address, Node
from postgres_nodes import NODE_INDEXES, PSQL, SCRIPT, run_query, start_cluster
from programs import run_program, wait_until
from recorded_runs import (
    SELECT_BATCHES,
    read_sqlite_batches,
    record_run,
    run_bench,
    start_recording,
)

# The leader's lease, and several rounds of Patroni's election.
ELECTION_SECONDS = 32


@pytest.fixture
def server_url() -> Iterator[str]:
    """Runs a single PostgreSQL, because the nodes of the replicated store ignore `fsync = off`."""
    run_program(SCRIPT, "--help").check_returncode()  # Unpacks the packages once.
    with tempfile.TemporaryDirectory(prefix="curlew-") as name:
        node = Node("single", Address("127.0.0.1", 0), {}, Path(name))
        node.create_directory()
        options = ("--username=postgres", "--auth=trust", "--no-sync", node.data_directory)
        node.run_tool(f"{POSTGRESQL_PROGRAMS}/initdb", *options).check_returncode()
        url = f"postgresql://postgres@/postgres?host={name}"
        options = ("-D", node.data_directory, "--listen_addresses=", "--jit=off", "-k", name)
        with node.start_service("postgres", f"{POSTGRESQL_PROGRAMS}/postgres", *options):
            wait_until(lambda: run_program(PSQL, url, "--list").returncode == 0, "the server")
            yield url


def test_stale_standby_is_not_promoted(tmp_path: Path) -> None:
    record_run(tmp_path, "copied")
    expected_batches = read_sqlite_batches(tmp_path / "curlew-results.db")
    with start_cluster() as cluster:
        delivery = ("results", "deliver", "curlew-results.db", "--results", cluster.wait_for_url())
        primary = cluster.find_primary()
        standby = cluster.find_standby("sync")
        stale_disk = cluster.directory / "stale"
        cluster.copy_node_directory(standby, stale_disk)
        run_bench(tmp_path, *delivery)

        for index in NODE_INDEXES:
            cluster.pause_node(index)
        for index in NODE_INDEXES:
            cluster.kill_node(index)
        shutil.rmtree(cluster.get_node_directory(standby))
        stale_disk.rename(cluster.get_node_directory(standby))
        for index in set(NODE_INDEXES) - {primary}:
            cluster.start_node(index)
        time.sleep(ELECTION_SECONDS)
        cluster.start_node(primary)

        wait_until(lambda: any(map(cluster.is_primary, NODE_INDEXES)), "a primary", timeout=300)
        primary = cluster.find_primary()
        assert expected_batches <= set(cluster.query_node(primary, SELECT_BATCHES))


def set_fsync(url: str, value: str) -> None:
    run_query(url, f"ALTER SYSTEM SET fsync = {value}")
    run_query(url, "SELECT pg_reload_conf()")
    wait_until(lambda: run_query(url, "SHOW fsync") == [(value,)], "the reload")


def test_delivery_requires_fsync_and_reading_does_not(server_url: str, tmp_path: Path) -> None:
    record_run(tmp_path, "copied")
    delivery = ("results", "deliver", "curlew-results.db", "--results", server_url)
    run_bench(tmp_path, *delivery)
    set_fsync(server_url, "off")
    assert "fsync = off" in run_bench(tmp_path, *delivery, exit_code=2)
    assert "copied" in run_bench(tmp_path, "results", *delivery[-2:])


def test_open_connection_gets_no_acknowledgement_without_fsync(
    server_url: str, tmp_path: Path
) -> None:
    with start_recording(tmp_path, "unsynced", "--results", server_url) as recording:
        recording.wait_for_acknowledgements()
        set_fsync(server_url, "off")
        recording.submit_batches(1)
        statement = "SELECT 1 FROM curlew_batches WHERE run_id = 'unsynced' AND sequence = 1"
        wait_until(lambda: run_query(server_url, statement), "the row")
        delivery = ("results", "deliver", "curlew-outbox-unsynced-0.db", "--results", server_url)
        assert "fsync = off" in run_bench(tmp_path, *delivery, exit_code=2)
        assert len(recording.get_acknowledgements()) == 1
        set_fsync(server_url, "on")
        assert recording.finish_run()["verdict"] == "passed"
