"""The next primary has damage that no checksum detects, and the other nodes copy its data."""

import os
import re
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from postgres_nodes import (
    NODE_INDEXES,
    Cluster,
    check_batches_survive,
    flip_bit,
    list_other_indexes,
    record_batches,
    wait_for_batches_on_every_node,
)
from programs import wait_until
from recorded_runs import BatchRow

PAGE_SIZE = 8192
# Each node compares a small store about three times in this period.
IDLE_PERIOD_SECONDS = 20


def clear_commit_status(data_directory: Path, _table_path: Path, transaction_id: int) -> None:
    index, shift = divmod(2 * transaction_id, 8)
    flip_bit(data_directory / "pg_xact/0000", index, mask=1 << shift)


def zero_page(_data_directory: Path, table_path: Path, _transaction_id: int) -> None:
    with table_path.open("r+b") as file:
        file.write(bytes(PAGE_SIZE))


def truncate_table(_data_directory: Path, table_path: Path, _transaction_id: int) -> None:
    os.truncate(table_path, 0)


def damage_page_lsn(_data_directory: Path, table_path: Path, _transaction_id: int) -> None:
    # pg_basebackup then skips the checksum, and no query reads this page of template0.
    flip_bit(table_path.parents[1] / "4/2609", 1)


def damage_catalog_map(_data_directory: Path, table_path: Path, _transaction_id: int) -> None:
    flip_bit(table_path.with_name("pg_filenode.map"), 12)


def restart_with_damaged_primary(
    cluster: Cluster, directory: Path, damage_files: Callable[[Path, Path, int], None]
) -> tuple[int, set[BatchRow]]:
    url = cluster.wait_for_url()
    primary, standby = cluster.find_primary(), cluster.find_standby("sync")
    batches = record_batches(directory, "first", url)
    # A read on the primary would copy the commit status into the row, as a hint bit.
    statement = (
        "SELECT pg_relation_filepath(tableoid), xmin FROM curlew_batches WHERE sequence = 20"
    )
    ((table_name, transaction_id),) = wait_until(
        lambda: cluster.query_node(standby, statement), "the last row"
    )
    for index in list_other_indexes(primary):
        cluster.kill_node(index)
    # The primary then has the longest log, and its replay rewrites nothing.
    assert cluster.query_node(primary, "CHECKPOINT")
    cluster.kill_node(primary)
    data_directory = cluster.get_node_directory(primary) / "postgresql"
    damage_files(data_directory, data_directory / table_name, int(transaction_id))
    for index in NODE_INDEXES:
        cluster.start_node(index)
    return primary, batches


def wait_for_end_of_repairs(cluster: Cluster) -> None:
    def count_attempts() -> int:
        logs = "".join(map(cluster.read_patroni_log, NODE_INDEXES))
        return len(re.findall("Repairing the|Rewriting the|Cannot compare|copying the data", logs))

    def is_idle() -> bool:
        attempt_count = count_attempts()
        time.sleep(IDLE_PERIOD_SECONDS)
        return count_attempts() == attempt_count

    wait_until(is_idle, "the end of the repairs", timeout=300)


@pytest.mark.parametrize("damage_files", [clear_commit_status, zero_page, truncate_table])
def test_batches_that_a_copy_lacks_are_committed_again(
    cluster: Cluster, tmp_path: Path, damage_files: Callable[[Path, Path, int], None]
) -> None:
    primary, batches = restart_with_damaged_primary(cluster, tmp_path, damage_files)
    cluster.wait_for_url()
    wait_for_batches_on_every_node(cluster, batches)
    statement = "SET enable_seqscan = off; SELECT count(*) FROM curlew_batches WHERE run_id > ''"
    assert cluster.query_node(primary, statement)[-1] == (str(len(batches)),)
    wait_for_end_of_repairs(cluster)


def test_primary_steps_down_when_both_copies_fail_a_checksum(
    cluster: Cluster, tmp_path: Path
) -> None:
    primary, batches = restart_with_damaged_primary(cluster, tmp_path, damage_page_lsn)
    check_batches_survive(cluster, batches)
    assert cluster.find_primary() != primary


def test_unreadable_copy_replaces_no_data(cluster: Cluster, tmp_path: Path) -> None:
    primary, batches = restart_with_damaged_primary(cluster, tmp_path, damage_catalog_map)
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


def test_table_that_is_truncated_under_the_primary_loses_no_batch(
    cluster: Cluster, tmp_path: Path
) -> None:
    url = cluster.wait_for_url()
    primary = cluster.find_primary()
    batches = record_batches(tmp_path, "first", url)
    ((table_name,),) = cluster.query_node(primary, "SELECT pg_relation_filepath('curlew_batches')")
    os.truncate(cluster.get_node_directory(primary) / "postgresql" / table_name, 0)
    wait_for_batches_on_every_node(cluster, batches)
    check_batches_survive(cluster, batches)
