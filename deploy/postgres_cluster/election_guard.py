"""Keeps a node whose disk is out of date from becoming the primary.

Patroni promotes the last primary or its synchronous standby, and assumes that both still have every
acknowledged commit. A node that starts therefore waits until it is no such candidate, or until the
other nodes have shown that their logs are no longer than its own. If it is the only candidate and
another log is longer, it transfers its candidacy.
"""

import contextlib
import json
import re
import threading
import time
from collections.abc import Iterator

from .etcd_member import RETRY_INTERVAL_SECONDS, EtcdMember
from .node import CLUSTER_NAME, POSTGRESQL_PROGRAMS, Node

PUBLICATION_INTERVAL_SECONDS = 2
# Shorter than the leader's lease, so that a position does not outlast its election.
POSITION_TTL_SECONDS = 8


def format_cluster_key(name: str) -> str:
    return f"/service/{CLUSTER_NAME}/{name}"


def read_cluster_key(etcd: EtcdMember, name: str) -> str | None:
    return etcd.read_key(list(etcd.node.cluster.values()), format_cluster_key(name))


def format_position_key(node_name: str) -> str:
    return f"/{CLUSTER_NAME}/log-position/{node_name}"


def read_log_position(node: Node) -> list[int]:
    """Returns the timeline and both halves of the LSN of the last record, or [] without one."""
    for path in sorted((node.directory / "postgresql/pg_wal").glob("[0-9A-F]" * 24), reverse=True):
        # A segment that was recycled for future use has no valid record.
        output = node.run_tool(f"{POSTGRESQL_PROGRAMS}/pg_waldump", path).stdout
        if matches := re.findall(r", lsn: ([0-9A-F]+)/([0-9A-F]+), prev ", output):
            return [int(digits, 16) for digits in (path.name[:8], *matches[-1])]
    return []


def publish_log_position(etcd: EtcdMember) -> None:
    addresses = list(etcd.node.cluster.values())
    key = format_position_key(etcd.node.name)
    # The lease starts first, so that a position read before a long pause cannot be published.
    if lease := etcd.send_request(addresses, "lease", "grant", str(POSITION_TTL_SECONDS)):
        position = json.dumps(read_log_position(etcd.node))
        etcd.send_request(addresses, "put", f"--lease={lease['ID']:x}", key, position)


@contextlib.contextmanager
def start_position_publisher(etcd: EtcdMember) -> Iterator[None]:
    """Publishes the node's log position whenever the cluster has no leader."""
    stop_event = threading.Event()

    def publish_until_stopped() -> None:
        while not stop_event.wait(PUBLICATION_INTERVAL_SECONDS):
            if read_cluster_key(etcd, "leader") == "":
                publish_log_position(etcd)

    thread = threading.Thread(target=publish_until_stopped)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def transfer_candidacy(etcd: EtcdMember, peer: str, sync_revision: int) -> None:
    """Makes `peer` the only candidate, unless there is a leader or the sync key has changed."""
    sync_key = format_cluster_key("sync")
    sync_text = json.dumps({"leader": peer, "sync_standby": None})
    # Blank lines end the comparisons, the requests on success and the requests on failure.
    transaction = (
        f'create("{format_cluster_key("leader")}") = "0"\n'
        f'mod("{sync_key}") = "{sync_revision}"\n\n'
        f"put {sync_key} {json.dumps(sync_text)}\n\n\n"
    )
    if etcd.send_request(list(etcd.node.cluster.values()), "txn", input_text=transaction) is None:
        etcd.node.log_message(f"the etcd transaction that makes {peer} the candidate failed")


def resolve_candidacy(etcd: EtcdMember, own_position: list[int]) -> str | None:
    """Returns what the node must wait for before it starts Patroni, or None."""
    node = etcd.node
    addresses = list(node.cluster.values())
    sync_entry = etcd.read_entry(addresses, format_cluster_key("sync"))
    leader = read_cluster_key(etcd, "leader")
    if leader is None or sync_entry is None:
        return "an etcd quorum"
    sync_state = json.loads(sync_entry.value or "{}")
    candidates = {leader, sync_state.get("leader"), sync_state.get("sync_standby")}
    if node.name not in candidates:
        return None
    if leader:
        return "another node to take over this node's role, or the leader's lease to end"
    peers = node.cluster.keys() - {node.name}
    peer_positions: dict[str, list[int]] = {}
    # Without a second candidate, either peer may have been the last synchronous standby.
    for peer in sorted(peers.intersection(candidates) or peers):
        text = etcd.read_key(addresses, format_position_key(peer))
        if not text:
            return f"{peer}, which may have commits that this node's disk lacks"
        peer_positions[peer] = json.loads(text)
    latest_peer = max(peer_positions, key=lambda peer: peer_positions[peer])
    if peer_positions[latest_peer] <= own_position:
        return None
    if peers.isdisjoint(candidates):
        transfer_candidacy(etcd, latest_peer, sync_entry.revision)
    return f"{latest_peer}, which has a longer log, to take over"


def wait_until_safe_to_start(etcd: EtcdMember) -> None:
    own_position = read_log_position(etcd.node)
    logged_blocker = None
    while blocker := resolve_candidacy(etcd, own_position):
        if blocker != logged_blocker:
            etcd.node.log_message(f"waiting for {blocker}")
            logged_blocker = blocker
        time.sleep(RETRY_INTERVAL_SECONDS)
