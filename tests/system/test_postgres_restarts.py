"""Nodes of the replicated store start with intact disks."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from postgres_nodes import NODE_INDEXES, list_other_indexes, start_cluster
from programs import send_signal, start_program, wait_until
from recorded_runs import start_recording

# The leader's lease, and several rounds of Patroni's election.
ELECTION_SECONDS = 60
# Longer than a primary needs to find a quorum, and shorter than the supervisor's election timeout.
ENTRY_DELAY_SECONDS = 8


def test_first_primary_keeps_its_offer_until_all_nodes_have_entered() -> None:
    with start_cluster() as cluster:
        cluster.wait_for_url()
        primary, late_index = cluster.find_primary(), cluster.find_standby("async")
        for index in list_other_indexes(primary):
            cluster.kill_node(index)
        # The primary has the longest log, so it wins the founding.
        cluster.query_node(primary, "SELECT pg_create_restore_point('end'), pg_switch_wal()")
        cluster.kill_node(primary)
        primary_log_path, late_log_path = (
            cluster.get_node_directory(index) / "etcd.log" for index in (primary, late_index)
        )
        primary_log_path.unlink()
        late_log_path.unlink()
        # The late node serves its offer, and cannot start etcd until the FIFO has a reader.
        os.mkfifo(late_log_path)
        try:
            for index in NODE_INDEXES:
                cluster.start_node(index)
            wait_until(primary_log_path.exists, "the start of etcd")
            time.sleep(ENTRY_DELAY_SECONDS)
            assert not cluster.find_patroni_ids(list(NODE_INDEXES))
            with late_log_path.open("rb") as fifo:
                cluster.stack.enter_context(
                    start_program("/bin/cat", stdin=fifo, stdout=subprocess.DEVNULL)
                )
        finally:
            late_log_path.unlink()
        cluster.wait_for_url()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-store-two-current-nodes.md"
)
def test_commits_resume_after_the_standby_restarts_without_the_third_node(tmp_path: Path) -> None:
    with (
        start_cluster() as cluster,
        start_recording(tmp_path, "run", "--results", cluster.wait_for_url()) as recording,
    ):
        standby, third = map(cluster.find_standby, ("sync", "async"))
        cluster.kill_node(third)
        recording.wait_for_acknowledgements()
        cluster.kill_node(standby)
        cluster.start_node(standby)
        recording.submit_batches(1)
        with contextlib.suppress(TimeoutError):
            wait_until(
                lambda: len(recording.get_acknowledgements()) > 1, "a commit", ELECTION_SECONDS
            )
        assert len(recording.get_acknowledgements()) > 1


def test_slow_demotion_is_not_repeated_in_a_second_thread() -> None:
    with start_cluster() as cluster:
        cluster.wait_for_url()
        primary = cluster.find_primary()
        cluster.find_standby("async")
        # The primary loses its quorum, and its shutdown waits for the paused standbys.
        paused_ids = set().union(*map(cluster.pause_node, list_other_indexes(primary)))
        error_text = "Error communicating with DCS"
        error_count = cluster.read_patroni_log(primary).count(error_text)
        wait_until(
            lambda: cluster.read_patroni_log(primary).count(error_text) >= error_count + 3,
            "three cycles without a quorum",
            timeout=300,
        )
        assert cluster.read_patroni_log(primary).count("Demoting self (offline)") == 1
        send_signal(paused_ids, signal.SIGCONT)
        cluster.wait_for_url()
