"""A running node has damage although the primary's table has every row."""

import os
from pathlib import Path

import pytest
from postgres_nodes import (
    NODE_INDEXES,
    Cluster,
    block_archives,
    check_batches_survive,
    checkpoint_standby,
    evict_pages,
    get_table_path,
    record_batches,
    wait_for_batches_on_every_node,
)
from programs import run_program, wait_until
from recorded_runs import SELECT_BATCHES, BatchRow, record_run
from test_postgres_pages import zero_page


def wait_for_row_on_every_node(cluster: Cluster, statement: str, row: tuple[str, ...]) -> None:
    wait_until(
        lambda: all(row in cluster.query_node(index, statement) for index in NODE_INDEXES),
        f"the row {row} on every node",
        timeout=300,
    )


@pytest.mark.parametrize("is_ctid_reused", [False, True])
def test_surplus_index_entries_are_removed(
    cluster: Cluster, batches: set[BatchRow], tmp_path: Path, is_ctid_reused: bool
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    set_ready = "UPDATE pg_index SET indisready = {} WHERE indrelid = 'curlew_batches'::regclass"
    count_entries = (
        "SET enable_seqscan = off; SELECT count(*) FROM curlew_batches WHERE run_id = 'aborted'"
    )
    with block_archives(cluster):
        # VACUUM skips the index, as if its write of the page were lost.
        for statement in (
            "BEGIN; INSERT INTO curlew_batches SELECT 'aborted', shard, sequence, is_last,"
            " checksum, 1, payload FROM curlew_batches; ROLLBACK",
            set_ready.format("false"),
            "VACUUM (TRUNCATE false) curlew_batches",
            set_ready.format("true"),
            "UPDATE pg_class SET relhasindex = true WHERE relname = 'curlew_batches'",
        ):
            assert cluster.query_node(primary, statement)
        if is_ctid_reused:
            batches |= record_batches(tmp_path, "second", url)
        assert cluster.query_node(primary, count_entries)[-1] != ("0",)
    wait_for_row_on_every_node(cluster, count_entries, ("0",))
    wait_for_batches_on_every_node(cluster, batches)


def test_standby_that_lacks_rows_of_the_primary_is_repaired(
    cluster: Cluster, batches: set[BatchRow]
) -> None:
    standby = cluster.find_standby("sync")
    with block_archives(cluster):
        checkpoint_standby(cluster, standby)
        os.truncate(get_table_path(cluster, standby), 0)
        assert not cluster.query_node(standby, SELECT_BATCHES)
    wait_for_batches_on_every_node(cluster, batches)
    for index in NODE_INDEXES:
        assert ("standby's is damaged" in cluster.read_patroni_log(index)) == (index == standby)


def test_primary_that_loses_a_page_of_functions_steps_down(
    cluster: Cluster, batches: set[BatchRow], tmp_path: Path
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    count_functions = "SELECT count(prosrc) FROM pg_proc WHERE proname <> 'heap_force_kill'"
    select_page = "SELECT (ctid::text::point)[0] FROM pg_proc WHERE proname = 'curlew_log_row'"
    path = get_table_path(cluster, primary, "pg_proc")
    with block_archives(cluster):
        evict_pages(cluster, primary, get_table_path(cluster, primary))  # It creates the filler.
        (expected_row,) = cluster.query_node(primary, count_functions)
        ((page_index,),) = cluster.query_node(primary, select_page)
        assert cluster.query_node(primary, "CHECKPOINT")

        def try_remove_page() -> bool:
            zero_page(path, int(page_index))
            cluster.query_node(primary, "SELECT pg_prewarm('filler') FROM generate_series(1, 8)")
            return not cluster.query_node(primary, select_page)

        wait_until(try_remove_page, "the eviction", 300)
    wait_for_row_on_every_node(cluster, count_functions, expected_row)
    check_batches_survive(cluster, batches | record_batches(tmp_path, "second", url))


def test_functions_that_every_node_has_lost_are_replaced(
    cluster: Cluster, batches: set[BatchRow], tmp_path: Path
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    rows = "pg_proc WHERE proname IN ('curlew_log_row', 'curlew_handle_new_table')"
    with block_archives(cluster):
        assert cluster.query_node(primary, f"DELETE FROM {rows}") == [("DELETE 2",)]
    wait_for_row_on_every_node(cluster, f"SELECT count(*) FROM {rows}", ("2",))
    with block_archives(cluster):
        batches |= record_batches(tmp_path, "logged", url)
        assert cluster.query_node(primary, "TRUNCATE curlew_batches")
    wait_for_batches_on_every_node(cluster, batches)


@pytest.mark.parametrize("command", ["REINDEX TABLE", "VACUUM FULL"])
def test_primary_with_a_stale_catalog_steps_down(
    cluster: Cluster, batches: set[BatchRow], tmp_path: Path, command: str
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    path = get_table_path(cluster, primary, "pg_class")
    # A write to the stale page, even of a hint bit, would spread it.
    assert cluster.query_node(primary, "ALTER SYSTEM SET autovacuum = off")
    assert cluster.query_node(primary, "SELECT pg_reload_conf()")

    def try_revert_catalog() -> bool:
        with path.open("r+b") as file:
            file.write(stale_contents)
        cluster.query_node(primary, "SELECT pg_prewarm('filler') FROM generate_series(1, 8)")
        return not cluster.query_node(primary, SELECT_BATCHES)

    with block_archives(cluster):
        evict_pages(cluster, primary, get_table_path(cluster, primary))  # It creates the filler.
        assert cluster.query_node(primary, "VACUUM FREEZE pg_class")
        assert cluster.query_node(primary, "CHECKPOINT")
        stale_contents = path.read_bytes()
        assert cluster.query_node(primary, f"{command} curlew_batches")
        assert cluster.query_node(primary, "SELECT count(ctid) FROM pg_class; CHECKPOINT")
        wait_until(try_revert_catalog, "the eviction", 300)
    check_batches_survive(cluster, batches | record_batches(tmp_path, "second", url))


@pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="journal/bug-store-spread-catalog-page.md"
)
def test_table_that_every_catalog_has_lost_returns(
    cluster: Cluster, batches: set[BatchRow]
) -> None:
    primary = cluster.find_primary()
    assert cluster.query_node(primary, "DELETE FROM pg_class WHERE relname = 'curlew_batches'")
    wait_until(lambda: batches == set(cluster.query_node(primary, SELECT_BATCHES)), "the table", 30)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-store-reused-key-before-repair.md"
)
def test_other_contents_under_the_key_of_a_lost_row_do_not_replace_it(
    cluster: Cluster, batches: set[BatchRow], tmp_path: Path
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    directory = tmp_path / "other"
    directory.mkdir()
    record_run(directory, "first")
    with block_archives(cluster):
        cluster.query_node(primary, "DELETE FROM curlew_batches WHERE sequence = 0")
        source_path = directory / "curlew-results.db"
        run_program("curlew-bench", "results", "deliver", source_path, "--results", url)
    wait_until(
        lambda: run_program("curlew-bench", "results", "list", "--results", url).returncode == 0,
        "a confirmed read",
        timeout=300,
    )
    assert batches <= set(cluster.query_node(primary, SELECT_BATCHES))
