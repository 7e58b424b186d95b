"""Runs Patroni so that each node in etcd's sync key has every acknowledged commit.

Only such a node can create the leader key, and only the leader can change the sync key. etcd checks
both conditions in the transaction that writes, so a process may pause at any point.
journal/patroni-fencing.md lists the cases in which Patroni itself breaks these rules.

This file runs as a program of its own, and cannot import from its package.
"""

import logging
import shutil
import sys
import time
from pathlib import Path
from typing import Any

import patroni.dcs
import patroni.ha
from patroni.__main__ import main as run_patroni
from patroni.dcs import etcd3
from patroni.postgresql.rewind import Rewind
from patroni.version import __version__ as patroni_version

# The subclasses override private methods, which another version might never call.
SUPPORTED_PATRONI_VERSION = "3.0.2"

# A value of synchronous_standby_names that matches no connection, so that every commit waits.
NO_STANDBY = "no_standby"

# After one second, a change of standby is left to the next cycle, so that the lease is renewed.
POLL_COUNT = 20
POLL_INTERVAL_SECONDS = 0.05

# A standby retries its connection every 5 s.
STREAMING_TIMEOUT_SECONDS = 20

logger = logging.getLogger(__name__)


def build_comparison(key: str, target: str, **expected: object) -> dict[str, object]:
    return {"key": etcd3.base64_encode(key), "target": target, **expected}


class FencedEtcd(etcd3.Etcd3):
    """Reads from a quorum, and writes the leader key and the sync key only by compare-and-set."""

    def _cluster_loader(self, path: str) -> Any:
        # The base class reads a cache, which can name a former leader as the source of a rewind.
        request = etcd3.build_range_request(path, etcd3.prefix_range_end(path))
        reply = self.retry(self._client.call_rpc, "/kv/range", request)
        entries = {}
        for entry in reply.get("kvs", []):
            key, value = (etcd3.base64_decode(entry.get(field, "")) for field in ("key", "value"))
            entries[key.removeprefix(path)] = {"lease": None, **entry, "key": key, "value": value}
        return self._cluster_from_nodes(entries)

    def run_transaction(self, comparisons: list[dict[str, object]], **operation: object) -> bool:
        request = {"compare": comparisons, "success": [operation]}
        try:
            reply = self._run_and_handle_exceptions(self._client.call_rpc, "/kv/txn", request)
        except patroni.dcs.ReturnFalseException:
            return False
        return bool(reply.get("succeeded"))

    def compare_and_set(
        self, comparisons: list[dict[str, object]], key: str, value: str, **options: object
    ) -> bool:
        entry = {"key": etcd3.base64_encode(key), "value": etcd3.base64_encode(value), **options}
        return self.run_transaction(comparisons, request_put=entry)

    def build_leadership_comparisons(self) -> list[dict[str, object]]:
        return [
            build_comparison(self.leader_path, "VALUE", value=etcd3.base64_encode(self._name)),
            build_comparison(self.leader_path, "LEASE", lease=self._lease or 0),
        ]

    def force_lease_refresh(self) -> None:
        self._last_lease_refresh = 0
        self.refresh_lease()

    def attempt_to_acquire_leader(self) -> bool:
        sync_state = self.get_cluster().sync
        # No commit is acknowledged before the sync key exists.
        if sync_state.index and not sync_state.matches(self._name):
            logger.warning("Not acquiring the leader key: the sync key does not name this node")
            return False
        self.force_lease_refresh()
        comparisons = [
            build_comparison(self.leader_path, "CREATE", create_revision=0),
            build_comparison(self.sync_path, "MOD", mod_revision=sync_state.index or 0),
        ]
        return self.compare_and_set(comparisons, self.leader_path, self._name, lease=self._lease)

    def take_leader(self) -> bool:
        return self.attempt_to_acquire_leader()

    def _update_leader(self) -> bool:
        self.force_lease_refresh()
        return self.run_transaction(
            self.build_leadership_comparisons(),
            request_range=etcd3.build_range_request(self.leader_path),
        )

    def set_sync_state_value(self, value: str, index: str | None = None) -> bool:
        comparisons = [
            *self.build_leadership_comparisons(),
            build_comparison(self.sync_path, "MOD", mod_revision=index or 0),
        ]
        return self.compare_and_set(comparisons, self.sync_path, value)


class CommitGate:
    """Controls which standby can confirm commits. It replaces Patroni's SyncHandler."""

    def __init__(self, postgresql: Any) -> None:
        self.postgresql = postgresql
        self.set_standby(NO_STANDBY)

    def set_standby(self, name: str) -> None:
        self.postgresql.config.set_synchronous_standby_names(name)

    def set_synchronous_standby_names(self, _names: list[str]) -> None:
        """Patroni calls this at a change of role, to accept any standby or to require none."""
        self.set_standby(NO_STANDBY)

    def query_column(self, statement: str, *parameters: object) -> list[str]:
        return [row[0] for row in self.postgresql.query(statement, *parameters)]

    def poll_value(self, statement: str, *parameters: object) -> str | None:
        """Repeats `statement` until it returns a row, or returns None after POLL_COUNT attempts."""
        for _ in range(POLL_COUNT):
            if values := self.query_column(statement, *parameters):
                return values[0]
            time.sleep(POLL_INTERVAL_SECONDS)
        return None

    def get_standby(self) -> str:
        return self.query_column("SHOW synchronous_standby_names")[0]

    def list_streaming_standbys(self) -> list[str]:
        return self.query_column(
            "SELECT application_name FROM pg_stat_replication WHERE state = 'streaming'"
        )

    def block_commits(self) -> str | None:
        """Returns an LSN that no acknowledged commit exceeds, or None if the reload is pending."""
        self.set_standby(NO_STANDBY)
        is_blocked = self.poll_value(
            "SELECT 'blocked' WHERE current_setting('synchronous_standby_names') = %s"
            " AND NOT EXISTS (SELECT FROM pg_stat_replication WHERE sync_priority > 0)",
            NO_STANDBY,
        )
        return self.query_column("SELECT pg_current_wal_flush_lsn()")[0] if is_blocked else None

    def find_standby_with_lsn(self, names: list[str], lsn: str) -> str | None:
        return self.poll_value(
            "SELECT application_name FROM pg_stat_replication"
            " WHERE application_name = ANY(%s) AND flush_lsn >= %s",
            names,
            lsn,
        )


class StandbyRepair:
    """Replaces the data of a standby that cannot stream from a reachable primary.

    The primary may lack the log segments or timeline histories that the standby needs, and Patroni
    would retry forever.
    """

    def __init__(self, postgresql: Any, dcs: FencedEtcd) -> None:
        self.postgresql = postgresql
        self.dcs = dcs
        self.timeout_seconds = STREAMING_TIMEOUT_SECONDS
        self.leader_revision: str | None = None
        self.stall_start_time = time.monotonic()

    def is_streaming(self) -> bool:
        statement = "SELECT 1 FROM pg_stat_wal_receiver WHERE status = 'streaming'"
        return not self.postgresql.is_starting() and any(self.postgresql.query(statement))

    def is_copy_due(self, leader: Any) -> bool:
        """Call it in each cycle in which the node follows `leader`."""
        now = time.monotonic()
        if leader.index != self.leader_revision or self.is_streaming():
            self.timeout_seconds = STREAMING_TIMEOUT_SECONDS
            self.leader_revision, self.stall_start_time = leader.index, now
        if now - self.stall_start_time < self.timeout_seconds:
            return False
        self.stall_start_time = now
        login = leader.conn_kwargs(self.postgresql.config.superuser) | {"dbname": "postgres"}
        return bool(Rewind.check_leader_is_not_in_recovery(login))

    def copy_data(self, leader: Any, target: Path) -> bool:
        login = leader.conn_kwargs(self.postgresql.config.replication)
        command = [
            self.postgresql.pgcommand("pg_basebackup"),
            *("--checkpoint=fast", f"--pgdata={target}"),
            f"--dbname={self.postgresql.config.format_dsn(login, include_dbname=True)}",
        ]
        environment = self.postgresql.config.write_pgpass(login)
        return bool(self.postgresql.cancellable.call(command, env=environment) == 0)

    def replace_data(self, leader: Any) -> None:
        """Keeps the old data until the copy is complete and has every acknowledged commit."""
        data_directory = Path(self.postgresql.data_dir)
        copy_directory = data_directory.with_suffix(".copy")
        shutil.rmtree(copy_directory, ignore_errors=True)
        # A stopped standby confirms nothing that the copy would lack.
        if self.postgresql.stop("immediate") and self.copy_data(leader, copy_directory):
            current_leader = self.dcs.get_cluster().leader
            if current_leader and current_leader.index == leader.index:
                self.postgresql.move_data_directory()
                copy_directory.rename(data_directory)
                self.postgresql.config.restore_configuration_files()
                # The copy may need longer than the timeout to replay its log.
                self.timeout_seconds *= 2
                self.postgresql.follow(leader)
        self.stall_start_time = time.monotonic()


class FencedHa(patroni.ha.Ha):
    """Lets a standby confirm commits only while the sync key makes it eligible for promotion."""

    def __init__(self, daemon: Any) -> None:
        super().__init__(daemon)
        self.commit_gate = self.state_handler.sync_handler = CommitGate(self.state_handler)
        self.standby_repair = StandbyRepair(self.state_handler, self.dcs)

    def list_standby_candidates(self) -> list[str]:
        streaming_names = self.commit_gate.list_streaming_standbys()
        return [
            member.name
            for member in self.cluster.members
            if member.name in streaming_names
            and member.is_running
            and not member.tags.get("nosync")
        ]

    def record_standby(self, name: str | None) -> bool:
        names, revision = [name] if name else None, self.cluster.sync.index
        return bool(self.dcs.write_sync_state(self.state_handler.name, names, revision))

    def post_recover(self) -> Any:
        """Replaces data that does not start, such as a rewind to a since deposed primary."""
        failure = super().post_recover()
        sync_state = self.cluster.sync
        # Two other nodes then have every acknowledged commit.
        if failure and sync_state.sync_standby and not sync_state.matches(self.state_handler.name):
            self.state_handler.move_data_directory()
        return failure

    def follow(self, demote_reason: str, follow_reason: str, refresh: bool = True) -> Any:
        message = super().follow(demote_reason, follow_reason, refresh)
        leader = self.cluster.leader
        is_following = message == follow_reason and not self._async_executor.busy
        if is_following and leader and leader.conn_url and self.standby_repair.is_copy_due(leader):
            message = f"copying the data of {leader.name}, because this node cannot stream from it"
            self._rewind.reset_state()
            self._async_executor.try_run_async(
                message, self.standby_repair.replace_data, args=(leader,)
            )
        return message

    def process_sync_replication(self) -> None:
        if not self.state_handler.is_leader():  # The promotion is still in progress.
            return
        candidates = self.list_standby_candidates()
        recorded_standby = self.cluster.sync.sync_standby
        if recorded_standby in candidates and recorded_standby == self.commit_gate.get_standby():
            return
        acknowledged_lsn = self.commit_gate.block_commits()
        if acknowledged_lsn is None:
            return
        if not candidates:
            # The election guard does not restart a node while the sync key names it.
            if recorded_standby:
                self.record_standby(None)
            return
        standby = self.commit_gate.find_standby_with_lsn(candidates, acknowledged_lsn)
        # An unchanged value is written too: the new revision invalidates any delayed request.
        if standby and self.record_standby(standby):
            self.commit_gate.set_standby(standby)
            logger.info("%s is the synchronous standby from LSN %s", standby, acknowledged_lsn)


def create_dcs(configuration: Any) -> FencedEtcd:
    shared_keys = ("name", "scope", "loop_wait", "ttl", "retry_timeout")
    return FencedEtcd(configuration["etcd3"] | {key: configuration[key] for key in shared_keys})


def main() -> None:
    if patroni_version != SUPPORTED_PATRONI_VERSION:
        sys.exit(f"expected Patroni {SUPPORTED_PATRONI_VERSION}, found {patroni_version}")
    patroni.dcs.get_dcs = create_dcs
    patroni.ha.Ha = FencedHa
    run_patroni()


# Patroni starts PostgreSQL through multiprocessing, which imports this file again.
if __name__ == "__main__":
    main()
