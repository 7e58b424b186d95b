"""Nodes of the replicated store start with intact disks."""

import contextlib
import signal
import time
from pathlib import Path

import pytest
from postgres_nodes import NODE_INDEXES, find_child_ids, read_command_line, start_cluster
from programs import send_signal, wait_until
from recorded_runs import start_recording

# The leader's lease, and several rounds of Patroni's election.
ELECTION_SECONDS = 60
# Longer than a primary needs to find a quorum, and shorter than the supervisor's election timeout.
ENTRY_DELAY_SECONDS = 8


def test_first_primary_keeps_its_offer_until_all_nodes_have_entered() -> None:
    with start_cluster() as cluster:
        cluster.wait_for_url()
        primary, late_index = cluster.find_primary(), cluster.find_standby("async")
        for index in sorted(NODE_INDEXES, key=lambda index: index == primary):
            cluster.kill_node(index)
        for index in NODE_INDEXES:
            cluster.start_node(index)

        def find_etcd_ids(index: int) -> set[int]:
            child_ids = find_child_ids({cluster.processes[index].pid})
            return {pid for pid in child_ids if b"--initial-cluster=" in read_command_line(pid)}

        etcd_ids = wait_until(lambda: find_etcd_ids(late_index), "the start of etcd")
        send_signal(etcd_ids, signal.SIGSTOP)
        time.sleep(ENTRY_DELAY_SECONDS)
        assert not cluster.find_patroni_ids(list(NODE_INDEXES))
        send_signal(etcd_ids, signal.SIGCONT)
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
