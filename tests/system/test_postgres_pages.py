"""One disk has a zeroed page, which passes its checksum."""

import os
from pathlib import Path

import pytest
from postgres_nodes import (
    NODE_INDEXES,
    PSQL,
    Cluster,
    block_archives,
    check_batches_survive,
    evict_pages,
    get_table_path,
    list_other_indexes,
    record_batches,
    wait_for_batches_on_every_node,
)
from programs import start_program, wait_until
from recorded_runs import BatchRow

PAGE_SIZE = 8192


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


def test_copy_with_a_zeroed_page_in_a_catalog_replaces_no_data(
    cluster: Cluster, batches: set[BatchRow]
) -> None:
    statement = "SELECT count(description) FROM pg_description"
    expected_rows = cluster.query_node(cluster.find_primary(), statement)
    primary = restart_with_zeroed_page(cluster, "pg_description", 1)
    wait_until(
        lambda: all(
            "the copy is unreadable" in cluster.read_patroni_log(index)
            for index in list_other_indexes(primary)
        ),
        "the refusal of both copies",
        timeout=300,
    )
    cluster.kill_node(primary)
    cluster.replace_disk(primary)
    cluster.start_node(primary)
    check_batches_survive(cluster, batches)
    assert cluster.query_node(primary, statement) == expected_rows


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
    output = cluster.query_node(
        primary,
        f"{set_ready.format('false')}; INSERT INTO curlew_batches"
        f" SELECT run_id, shard, sequence, is_last, checksum, 7, {payload} FROM curlew_batches;"
        f" {set_ready.format('true')}; {select_rows}",
    )
    duplicated_rows = output[3:]  # They follow three command tags.
    assert len(duplicated_rows) == 2 * len(batches)
    if has_conflict:
        wait_until(lambda: "curlew_batches_pkey" in cluster.read_patroni_log(standby), "the error")
        assert cluster.query_node(primary, select_rows) == duplicated_rows
    else:
        wait_until(lambda: cluster.query_node(primary, select_rows) == expected_rows, "the merge")


def test_failed_merge_does_not_block_the_delivery_of_other_batches(
    cluster: Cluster, batches: set[BatchRow]
) -> None:
    primary = cluster.find_primary()
    set_ready = "UPDATE pg_index SET indisready = {} WHERE indrelid = 'curlew_batches'::regclass"
    assert cluster.query_node(
        primary,
        "DELETE FROM curlew_batches WHERE sequence = 2;"
        f" {set_ready.format('false')}; INSERT INTO curlew_batches"
        " SELECT run_id, shard, sequence, is_last, checksum, 1, 'other' FROM curlew_batches"
        f" WHERE sequence = 1; {set_ready.format('true')}",
    )
    wait_for_batches_on_every_node(cluster, batches)


def test_open_read_transaction_does_not_block_the_delivery_of_rescued_batches(
    cluster: Cluster, batches: set[BatchRow]
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    statement = "BEGIN; SELECT count(*) FROM curlew_batches; SELECT pg_sleep(3600)"
    with start_program(PSQL, f"{url}&target_session_attrs=primary", "--command", statement):
        select_reader = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
        wait_until(lambda: cluster.query_node(primary, select_reader), "the reader")
        assert cluster.query_node(primary, "DELETE FROM curlew_batches WHERE sequence = 1")
        wait_for_batches_on_every_node(cluster, batches)


def test_page_that_the_primary_reuses_loses_no_batch(
    cluster: Cluster, batches: set[BatchRow], tmp_path: Path
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    path = get_table_path(cluster, primary)
    evict_pages(cluster, primary, path)
    zero_page(path, path.stat().st_size // PAGE_SIZE - 1)
    wait_for_batches_on_every_node(cluster, record_batches(tmp_path, "second", url))
    wait_for_batches_on_every_node(cluster, batches)


def test_triggers_that_a_zeroed_page_has_lost_are_replaced(
    cluster: Cluster, batches: set[BatchRow], tmp_path: Path
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    path = get_table_path(cluster, primary, "pg_trigger")
    statement = "SELECT tgfoid FROM pg_trigger"
    with block_archives(cluster):
        evict_pages(cluster, primary, path)
        zero_page(path, 0)
        assert not cluster.query_node(primary, statement)
    wait_until(lambda: cluster.query_node(primary, statement), "the triggers", 300)
    with block_archives(cluster):
        batches |= record_batches(tmp_path, "logged", url)
        assert cluster.query_node(primary, "TRUNCATE curlew_batches")
    wait_for_batches_on_every_node(cluster, batches)
