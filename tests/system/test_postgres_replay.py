"""A node that the sync key names replays a damaged log, or has a damaged term."""

import contextlib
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
from programs import pause_processes, send_signal, wait_until

IMMEDIATE_DEMOTION_MESSAGE = "Demoting self (immediate-nolock)"


def check_leader_key_is_refused(cluster: Cluster, index: int, log_offset: int) -> None:
    outcomes = ("Not acquiring the leader key", "promoted self to leader")
    wait_until(
        lambda: any(text in cluster.read_patroni_log(index, log_offset) for text in outcomes),
        f"the election attempt of node {index}",
        timeout=300,
    )
    assert outcomes[1] not in cluster.read_patroni_log(index, log_offset)


def test_demoted_primary_does_not_lead_after_a_replay(cluster: Cluster, tmp_path: Path) -> None:
    cluster.wait_for_url()
    primary = cluster.find_primary()
    batches = record_batches_and_damage_log(cluster, tmp_path, primary)

    def revoke_lease_before_renewal() -> bool:
        with pause_processes(cluster.pause_patroni_before_renewal(primary)):
            cluster.expire_leader_lease(primary, primary)
        with contextlib.suppress(TimeoutError):
            wait_until(has_demoted, "the demotion", timeout=10)
        return has_demoted()

    def has_demoted() -> bool:
        return IMMEDIATE_DEMOTION_MESSAGE in cluster.read_patroni_log(primary)

    with pause_processes(cluster.find_patroni_ids(list_other_indexes(primary))):
        # A primary that reads etcd after the revocation takes the key again without a restart.
        wait_until(revoke_lease_before_renewal, "a failed renewal", timeout=300)
        log_offset = cluster.read_patroni_log(primary).index(IMMEDIATE_DEMOTION_MESSAGE)
        check_leader_key_is_refused(cluster, primary, log_offset)
    check_batches_survive(cluster, batches)


def test_crashed_standby_does_not_lead_after_a_replay(cluster: Cluster, tmp_path: Path) -> None:
    cluster.wait_for_url()
    primary, standby = cluster.find_primary(), cluster.find_standby("sync")
    batches = record_batches_and_damage_log(cluster, tmp_path, standby)
    log_offset = len(cluster.read_patroni_log(standby))
    with pause_processes(cluster.find_patroni_ids([standby])):
        cluster.kill_node(primary)
        statement = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
        send_signal({int(cluster.query_node(standby, statement)[0][0])}, signal.SIGKILL)
        wait_until(lambda: not cluster.query_node(standby, "SELECT 1"), "the crash")
    cluster.expire_leader_lease(primary, standby)
    check_leader_key_is_refused(cluster, standby, log_offset)
    cluster.start_node(primary)
    check_batches_survive(cluster, batches)


def test_damaged_generation_does_not_win_a_founding(cluster: Cluster, tmp_path: Path) -> None:
    url = cluster.wait_for_url()
    stale_index = cluster.find_standby("async")
    wait_for_batches_on_every_node(cluster, record_batches(tmp_path, "first", url))
    cluster.kill_node(stale_index)
    batches = record_batches(tmp_path, "missed", url)
    for index in list_other_indexes(stale_index):
        cluster.kill_node(index)
    # Generation 1 becomes 9.
    flip_bit(cluster.get_node_directory(stale_index) / "postgresql/curlew-generation", 0, mask=8)
    for index in NODE_INDEXES:
        cluster.start_node(index)
    check_batches_survive(cluster, batches)
    assert cluster.find_primary() != stale_index


def test_primary_with_a_damaged_generation_steps_down(cluster: Cluster, tmp_path: Path) -> None:
    batches = record_batches(tmp_path, "first", cluster.wait_for_url())
    primary = cluster.find_primary()
    paths = [cluster.get_node_directory(i) / "postgresql/curlew-generation" for i in NODE_INDEXES]
    expected_contents = paths[primary].read_bytes()
    flip_bit(paths[primary], 0, mask=8)
    wait_until(lambda: any(map(cluster.is_primary, list_other_indexes(primary))), "a failover", 300)
    check_batches_survive(cluster, batches)
    assert [path.read_bytes() for path in paths] == [expected_contents] * len(paths)
