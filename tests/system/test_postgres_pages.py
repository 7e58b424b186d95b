"""One disk has a zeroed page, which passes its checksum."""

import os
from collections.abc import Iterator
from pathlib import Path

import pytest
from postgres_nodes import (
    NODE_INDEXES,
    PSQL,
    Cluster,
    get_table_path,
    list_other_indexes,
    record_batches,
    start_cluster,
    wait_for_batches_on_every_node,
)
from programs import start_program, wait_until
from recorded_runs import SELECT_BATCHES, BatchRow

PAGE_SIZE = 8192


@pytest.fixture
def cluster() -> Iterator[Cluster]:
    with start_cluster() as running_cluster:
        yield running_cluster


@pytest.fixture
def batches(cluster: Cluster, tmp_path: Path) -> set[BatchRow]:
    acknowledged_batches = record_batches(tmp_path, "first", cluster.wait_for_url())
    wait_for_batches_on_every_node(cluster, acknowledged_batches)
    return acknowledged_batches


def zero_page(path: Path, page_index: int) -> None:
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes(PAGE_SIZE), page_index * PAGE_SIZE)


def restart_with_zeroed_page(cluster: Cluster, relation: str, page_index: int) -> int:
    """Returns the index of the damaged node, which has the longest log and stays the primary."""
    primary = cluster.find_primary()
    path = get_table_path(cluster, primary, relation)
    for index in list_other_indexes(primary):
        cluster.kill_node(index)
    assert cluster.query_node(primary, "CHECKPOINT")
    cluster.kill_node(primary)
    zero_page(path, page_index)
    for index in NODE_INDEXES:
        cluster.start_node(index)
    return primary


@pytest.mark.parametrize(
    ("relation", "page_index"), [("curlew_batches_pkey", 1), ("curlew_schema", 0)]
)
def test_zeroed_page_in_a_copy_is_repaired_on_every_node(
    cluster: Cluster, batches: set[BatchRow], relation: str, page_index: int
) -> None:
    restart_with_zeroed_page(cluster, relation, page_index)
    cluster.wait_for_url()
    statement = (
        "SET enable_seqscan = off;"
        " SELECT count(*) FROM curlew_batches, curlew_schema WHERE run_id > '' AND version = 2"
    )
    expected_row = (str(len(batches)),)
    wait_until(
        lambda: all(expected_row in cluster.query_node(index, statement) for index in NODE_INDEXES),
        "the repair",
        timeout=120,
    )


@pytest.mark.usefixtures("batches")
def test_copy_with_a_zeroed_page_in_a_catalog_index_replaces_no_data(cluster: Cluster) -> None:
    # pg_dump reads this index, and a query of the batches does not.
    primary = restart_with_zeroed_page(cluster, "pg_description_o_c_o_index", 1)
    wait_until(
        lambda: all(
            "the copy is unreadable" in cluster.read_patroni_log(index)
            for index in list_other_indexes(primary)
        ),
        "the refusal of both copies",
        timeout=300,
    )
    statement = "SET synchronous_commit = local; REINDEX TABLE pg_description"
    assert cluster.query_node(primary, statement)
    cluster.wait_for_url()


@pytest.mark.parametrize("has_conflict", [False, True])
def test_index_repair_merges_only_equal_rows_of_one_key(
    cluster: Cluster, batches: set[BatchRow], has_conflict: bool
) -> None:
    primary, standby = cluster.find_primary(), cluster.find_standby("sync")
    select_rows = "SELECT sequence, checksum, md5(payload) FROM curlew_batches ORDER BY 1, 2, 3"
    expected_rows = cluster.query_node(primary, select_rows)
    # The primary key gets no entry for the new rows, as if its page were stale.
    set_ready = "UPDATE pg_index SET indisready = {} WHERE indrelid = 'curlew_batches'::regclass"
    payload = "CASE sequence WHEN 1 THEN 'other' ELSE payload END" if has_conflict else "payload"
    for statement in (
        set_ready.format("false"),
        "INSERT INTO curlew_batches"
        f" SELECT run_id, shard, sequence, is_last, checksum, 7, {payload} FROM curlew_batches",
        set_ready.format("true"),
    ):
        assert cluster.query_node(primary, statement)
    duplicated_rows = cluster.query_node(primary, select_rows)
    assert len(duplicated_rows) == 2 * len(batches)
    statement = "SELECT system_identifier FROM pg_control_system()"
    ((identifier,),) = cluster.query_node(primary, statement)
    path = cluster.get_node_directory(standby) / f"rescued-{identifier}-0.jsonl"
    path.touch(0o644)
    wait_until(
        lambda: not path.exists() or "curlew_batches_pkey" in cluster.read_patroni_log(standby),
        "the end of the repair",
    )
    assert path.exists() == has_conflict
    rows = cluster.query_node(primary, select_rows)
    assert rows == (duplicated_rows if has_conflict else expected_rows)


def test_failed_merge_does_not_block_the_delivery_of_other_batches(
    cluster: Cluster, batches: set[BatchRow]
) -> None:
    primary = cluster.find_primary()
    set_ready = "UPDATE pg_index SET indisready = {} WHERE indrelid = 'curlew_batches'::regclass"
    row = cluster.query_node(
        primary,
        "DELETE FROM curlew_batches batch WHERE sequence = 2 RETURNING to_json(batch);"
        f" {set_ready.format('false')}; INSERT INTO curlew_batches"
        " SELECT run_id, shard, sequence, is_last, checksum, 1, 'other' FROM curlew_batches"
        f" WHERE sequence = 1; {set_ready.format('true')}",
    )[0][0]
    statement = "SELECT system_identifier FROM pg_control_system()"
    ((identifier,),) = cluster.query_node(primary, statement)
    path = cluster.get_node_directory(cluster.find_standby("sync")) / "rescued.new"
    path.write_text(f"{row}\n")
    path.chmod(0o644)
    path.rename(path.with_name(f"rescued-{identifier}-0.jsonl"))
    wait_for_batches_on_every_node(cluster, batches)


def test_open_read_transaction_does_not_block_the_delivery_of_rescued_batches(
    cluster: Cluster, batches: set[BatchRow]
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    statement = "DELETE FROM curlew_batches batch WHERE sequence = 1 RETURNING to_json(batch)"
    row = cluster.query_node(primary, statement)[0][0]
    statement = "SELECT system_identifier FROM pg_control_system()"
    ((identifier,),) = cluster.query_node(primary, statement)
    path = cluster.get_node_directory(cluster.find_standby("sync")) / "rescued.new"
    path.write_text(f"{row}\n")
    path.chmod(0o644)
    statement = "BEGIN; SELECT count(*) FROM curlew_batches; SELECT pg_sleep(3600)"
    with start_program(PSQL, f"{url}&target_session_attrs=primary", "--command", statement):
        select_reader = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
        wait_until(lambda: cluster.query_node(primary, select_reader), "the reader")
        path.rename(path.with_name(f"rescued-{identifier}-0.jsonl"))
        wait_for_batches_on_every_node(cluster, batches)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-store-running-primary-damage.md"
)
def test_page_that_the_primary_reuses_loses_no_batch(
    cluster: Cluster, batches: set[BatchRow], tmp_path: Path
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    path = get_table_path(cluster, primary)
    # The filler has one row in each page, and more pages than shared_buffers.
    for statement in (
        "CREATE EXTENSION pg_prewarm; CREATE EXTENSION pg_buffercache",
        "CREATE UNLOGGED TABLE filler WITH (fillfactor = 10)"
        " AS SELECT repeat('x', 500) FROM generate_series(1, 20000)",
    ):
        cluster.query_node(primary, statement)
    evict_table = (
        "SELECT pg_prewarm('filler');"
        f" SELECT count(*) FROM pg_buffercache WHERE relfilenode = {path.name}"
    )
    wait_until(lambda: ("0",) in cluster.query_node(primary, evict_table), "the eviction", 300)
    zero_page(path, path.stat().st_size // PAGE_SIZE - 1)
    wait_for_batches_on_every_node(cluster, record_batches(tmp_path, "second", url))
    assert not batches.difference(
        *(cluster.query_node(index, SELECT_BATCHES) for index in NODE_INDEXES)
    )
