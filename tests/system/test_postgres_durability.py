"""Conditions under which PostgreSQL or Patroni would lose an acknowledged commit."""

import shutil
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from postgres_cluster.founding import create_offer
from postgres_cluster.node import POSTGRESQL_PROGRAMS, Address, ClusterError, Node, assign_owner
from postgres_nodes import NODE_INDEXES, PSQL, SCRIPT, run_query, start_cluster
from programs import SOURCE_DIRECTORY, run_program, wait_until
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
def node() -> Iterator[Node]:
    """Has a new data directory, and runs nothing."""
    run_program(SCRIPT, "--help").check_returncode()  # Unpacks the packages once.
    with tempfile.TemporaryDirectory(prefix="curlew-") as name:
        node = Node("single", Address("127.0.0.1", 0), {}, Path(name))
        node.create_directory()
        options = ("--username=postgres", "--auth=trust", "--no-sync", node.data_directory)
        node.run_tool(f"{POSTGRESQL_PROGRAMS}/initdb", *options).check_returncode()
        yield node


@pytest.fixture
def server_url(node: Node) -> Iterator[str]:
    """Runs a single PostgreSQL, because the nodes of the replicated store ignore `fsync = off`."""
    url = f"postgresql://postgres@/postgres?host={node.directory}"
    options = ("-D", node.data_directory, "--listen_addresses=", "--jit=off", "-k", node.directory)
    with node.start_service("postgres", f"{POSTGRESQL_PROGRAMS}/postgres", *options):
        wait_until(lambda: run_program(PSQL, url, "--list").returncode == 0, "the server")
        yield url


@pytest.mark.parametrize("file_size", [0, 2**24])
def test_unused_segments_do_not_change_the_position(node: Node, file_size: int) -> None:
    expected_position = create_offer(node).position
    assert expected_position
    # The file system decides which one pg_waldump finds first.
    for index in range(2, 256):
        path = node.data_directory / "pg_wal" / f"{1:08X}{index:016X}"
        with path.open("wb") as file:
            file.truncate(file_size)
        assign_owner(path)
    assert create_offer(node).position == expected_position


@pytest.mark.parametrize("name", ["global/pg_control", "pg_wal/000000010000000000000001"])
def test_failed_check_is_an_error_and_no_lost_disk(node: Node, name: str) -> None:
    (node.data_directory / name).chmod(0)
    with pytest.raises((ClusterError, PermissionError), match="Permission denied"):
        create_offer(node)


def execute_in_single_user_mode(node: Node, statements: str) -> None:
    """Runs one transaction and stops."""
    options = ("--single", "-j", "-D", node.data_directory, "--exit_on_error=on", "--jit=off")
    program = f"{POSTGRESQL_PROGRAMS}/postgres"
    result = node.run_tool(program, *options, "postgres", input_text=statements)
    assert result.returncode == 0, result.stderr


def test_index_repair_merges_rows_that_share_a_toast_value(node: Node) -> None:
    execute_in_single_user_mode(
        node,
        "CREATE TABLE batches (id int PRIMARY KEY, commit_count int, payload text);"
        "ALTER TABLE batches ALTER payload SET STORAGE EXTERNAL;"
        "INSERT INTO batches SELECT generate_series(1, 200), 1, repeat('x', 3000);"
        f"COPY (SELECT pg_relation_filepath('batches')) TO '{node.data_directory}/table_path'",
    )
    path = node.data_directory / (node.data_directory / "table_path").read_text().strip()
    stale_page = path.read_bytes()[:8192]
    # Page 0 is full, so the new row version is in page 1.
    execute_in_single_user_mode(node, "UPDATE batches SET commit_count = 2 WHERE id = 1")
    path.write_bytes(stale_page + path.read_bytes()[8192:])
    # Importing the module requires Patroni.
    source = (SOURCE_DIRECTORY / "deploy/postgres_cluster/table_repair.py").read_text()
    statements = "".join(
        source.split(f'{name} = """')[1].split('"""')[0]
        for name in ("CREATE_KILL_FUNCTION", "MERGE_DUPLICATES_AND_REINDEX")
    )
    execute_in_single_user_mode(node, statements.format(table="batches", key="id"))
    execute_in_single_user_mode(
        node, "DO $$ BEGIN ASSERT (SELECT sum(length(payload)) FROM batches) = 600000; END $$"
    )


def test_disk_counts_as_lost_only_while_the_reported_file_is_unreadable(node: Node) -> None:
    (node.data_directory / "saved.conf").touch(0)
    assert not create_offer(node).is_disk_lost
    (node.data_directory / "curlew-unreadable").write_text("./saved.conf")
    assert create_offer(node).is_disk_lost
    (node.data_directory / "saved.conf").unlink()
    assert not create_offer(node).is_disk_lost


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
