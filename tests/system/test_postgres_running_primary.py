"""A file of the running primary loses data without a checksum error, and is then written to."""

import os
import secrets
from collections.abc import Iterator
from pathlib import Path

import pytest
from postgres_nodes import (
    NODE_INDEXES,
    Cluster,
    block_archives,
    evict_pages,
    get_table_path,
    record_batches,
    start_cluster,
)
from programs import wait_until

RELATION_TEMPLATES = ["curlew_batches", "curlew_batches_pkey", "{toast}", "{toast}_index"]
SELECT_TOAST_TABLE = "SELECT reltoastrelid::regclass FROM pg_class WHERE relname = 'curlew_batches'"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with start_cluster() as running_cluster:
        record_batches(tmp_path_factory.mktemp("first"), "first", running_cluster.wait_for_url())
        yield running_cluster


def record_large_batches(directory: Path, url: str) -> str:
    """Returns the run id. The run's header has a TOAST value of several pages."""
    run_id = secrets.token_hex(8)
    record_batches(directory, run_id, url, "--text", secrets.token_urlsafe(5000))
    return run_id


@pytest.mark.parametrize("relation", RELATION_TEMPLATES)
@pytest.mark.parametrize("damage", ["zeroed", "stale", "truncated", "truncated_while_cached"])
def test_lost_rows_return_to_every_node(
    cluster: Cluster, tmp_path: Path, relation: str, damage: str
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    # The cache may still hide the damage of the previous case.
    wait_until(lambda: cluster.query_node(primary, "VACUUM FULL curlew_batches"), "new files", 300)
    with block_archives(cluster):
        record_large_batches(tmp_path, url)
        relation = relation.format(toast=cluster.query_node(primary, SELECT_TOAST_TABLE)[0][0])
        assert cluster.query_node(primary, "CHECKPOINT")
        stale_contents = get_table_path(cluster, primary, relation).read_bytes()
        run_id = record_large_batches(tmp_path, url)
        statement = (
            "SET enable_seqscan = off; SELECT sequence, checksum, md5(payload) FROM curlew_batches"
            f" WHERE run_id = '{run_id}' ORDER BY 1"
        )
        expected_rows = cluster.query_node(primary, statement)
        assert len(expected_rows) == 1 + 21  # The first is the command tag.
        assert cluster.query_node(primary, "CHECKPOINT")
        path = get_table_path(cluster, primary, relation)
        if damage != "truncated_while_cached":
            evict_pages(cluster, primary, path)
        contents = {"zeroed": bytes(path.stat().st_size), "stale": stale_contents}.get(damage, b"")
        with path.open("r+b", buffering=0) as file:
            file.write(contents)
            os.ftruncate(file.fileno(), len(contents))
    record_large_batches(tmp_path, url)
    wait_until(
        lambda: all(
            cluster.query_node(index, statement) == expected_rows for index in NODE_INDEXES
        ),
        "the payloads on every node",
        timeout=300,
    )
