"""One disk of the replicated store has a flipped bit, or the data of another cluster."""

import shutil
import signal
from pathlib import Path

from postgres_nodes import (
    NODE_INDEXES,
    Cluster,
    check_batches_survive,
    flip_bit,
    list_other_indexes,
    record_batches,
    record_batches_and_damage_log,
    wait_for_batches_on_every_node,
)
from programs import send_signal


def test_damaged_log_does_not_win_a_founding(cluster: Cluster, tmp_path: Path) -> None:
    cluster.wait_for_url()
    primary = cluster.find_primary()
    batches = record_batches_and_damage_log(cluster, tmp_path, primary)
    for index in list_other_indexes(primary):
        cluster.kill_node(index)
    # Without the damage, the primary's log would be the longest.
    cluster.query_node(primary, "SELECT pg_create_restore_point('end'), pg_switch_wal()")
    cluster.kill_node(primary)
    for index in NODE_INDEXES:
        cluster.start_node(index)
    check_batches_survive(cluster, batches)


def test_primary_does_not_go_on_after_replaying_a_damaged_log(
    cluster: Cluster, tmp_path: Path
) -> None:
    cluster.wait_for_url()
    batches = record_batches_and_damage_log(cluster, tmp_path, cluster.find_primary())
    statement = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
    ((process_id,),) = cluster.query_node(cluster.find_primary(), statement)
    send_signal({int(process_id)}, signal.SIGKILL)
    batches |= record_batches(tmp_path, "later", cluster.wait_for_url())
    check_batches_survive(cluster, batches)


def test_primary_with_a_damaged_page_is_replaced(cluster: Cluster, tmp_path: Path) -> None:
    url = cluster.wait_for_url()
    primary, standby = cluster.find_primary(), cluster.find_standby("sync")
    batches = record_batches(tmp_path, "first", url)
    wait_for_batches_on_every_node(cluster, batches)
    # Only a copy reads pg_description of template0.
    flip_bit(cluster.get_node_directory(standby) / "postgresql/base/4/2609", 8000)
    cluster.kill_node(primary)
    cluster.expire_leader_lease(primary, standby)
    cluster.start_node(primary)
    cluster.wait_for_url()
    check_batches_survive(cluster, batches | record_batches(tmp_path, "second", url))


def test_disk_of_a_previous_cluster_is_replaced(cluster: Cluster, tmp_path: Path) -> None:
    old_disk = cluster.directory / "old"
    cluster.wait_for_url()
    old_index = cluster.find_primary()
    # The previous cluster has the longer log.
    for _ in range(10):
        assert cluster.query_node(old_index, "SELECT pg_create_restore_point(''), pg_switch_wal()")
    for index in NODE_INDEXES:
        cluster.kill_node(index)
    shutil.move(cluster.get_node_directory(old_index), old_disk)
    for index in NODE_INDEXES:
        cluster.replace_disk(index)
        cluster.start_node(index, "--bootstrap")
    batches = record_batches(tmp_path, "new", cluster.wait_for_url())
    wait_for_batches_on_every_node(cluster, batches)

    # The disk first meets a running cluster with an equal term, and then a founding.
    for indexes in ([cluster.find_standby("async")], list(NODE_INDEXES)):
        for index in indexes:
            cluster.kill_node(index)
        cluster.replace_disk(indexes[0], old_disk)
        for index in indexes:
            cluster.start_node(index)
        check_batches_survive(cluster, batches)


def test_primary_with_an_unreadable_file_is_replaced(cluster: Cluster, tmp_path: Path) -> None:
    url = cluster.wait_for_url()
    primary, standby = cluster.find_primary(), cluster.find_standby("sync")
    batches = record_batches(tmp_path, "first", url)
    (cluster.get_node_directory(standby) / "postgresql/unreadable").touch(0)
    cluster.kill_node(primary)
    cluster.expire_leader_lease(primary, standby)
    cluster.start_node(primary)
    check_batches_survive(
        cluster, batches | record_batches(tmp_path, "second", cluster.wait_for_url())
    )
