"""Runs Patroni so that each node in etcd's sync key has every acknowledged commit.

Only such a node can create the leader key, and only the leader can change the sync key. etcd checks
both conditions in the transaction that writes, so a process may pause at any point.
journal/patroni-fencing.md lists the cases in which Patroni itself breaks these rules.

This module runs as a program of its own.
"""

import json
import logging
import os
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

import patroni.dcs
import patroni.ha
import patroni.postgresql.config
from patroni import psycopg
from patroni.__main__ import main as run_patroni
from patroni.dcs import etcd3
from patroni.postgresql.postmaster import PostmasterProcess
from patroni.version import __version__ as patroni_version

from .configuration_files import AtomicConfigWriter, ConfigurationRetry
from .data_directory import (
    DAMAGE_FILE_NAME,
    UNREADABLE_FILE_NAME,
    format_term,
    is_unreadable,
    parse_lsn,
    read_generation,
    read_term,
)
from .node import DURABILITY_SETTINGS
from .private_server import connect_database
from .row_logging import prepare_row_logging
from .standby_repair import StandbyRepair

# The subclasses override private methods, which another version might never call.
SUPPORTED_PATRONI_VERSION = "3.0.2"

# A value of synchronous_standby_names that matches no connection, so that every commit waits.
NO_STANDBY = "no_standby"

# After one second, a change of standby is left to the next cycle, so that the lease is renewed.
POLL_COUNT = 20
POLL_INTERVAL_SECONDS = 0.05

SELECT_CHECKSUM_FAILURES = """
    SELECT concat_ws(' ', datid, checksum_failures, extract(epoch FROM checksum_last_failure))
    FROM pg_stat_database WHERE checksum_failures > 0
"""

logger = logging.getLogger(__name__)


def build_comparison(key: str, target: str, **expected: object) -> dict[str, object]:
    return {"key": etcd3.base64_encode(key), "target": target, **expected}


class FencedEtcd(etcd3.Etcd3):
    """Reads from a quorum, and writes the leader key and the sync key only by compare-and-set."""

    read_own_position: Callable[[], list[int]]
    # PostgreSQL has replayed its log since the sync key last omitted this node. The replay may have
    # ended at a damaged record, before commits that this node has confirmed.
    has_unverified_log = False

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
        reply = self.retry(
            self._client.call_rpc, "/kv/range", etcd3.build_range_request(self.sync_path)
        )
        (entry,) = reply["kvs"]  # The founding of the generation creates the key.
        sync_state = json.loads(etcd3.base64_decode(entry["value"]))
        # The leader may have recorded this node from a session that predates an older disk.
        is_standby = sync_state["sync_standby"] == self._name and not self.has_unverified_log
        is_caught_up = is_standby and self.read_own_position() >= sync_state["position"]
        # The first primary of a generation must have replayed the whole log that it offered.
        is_primary = sync_state["leader"] == self._name and (
            self.read_own_position()[-1] >= sync_state["founding_lsn"]
            if "founding_lsn" in sync_state
            else not self.has_unverified_log
        )
        if not is_primary and not is_caught_up:
            logger.warning(
                "Not acquiring the leader key: the sync key is %s, and has_unverified_log is %s",
                sync_state,
                self.has_unverified_log,
            )
            return False
        self.has_unverified_log = False
        self.force_lease_refresh()
        comparisons = [
            build_comparison(self.leader_path, "CREATE", create_revision=0),
            build_comparison(self.sync_path, "MOD", mod_revision=entry["mod_revision"]),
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


class FencedHa(patroni.ha.Ha):
    """Lets a standby confirm commits only while the sync key makes it eligible for promotion."""

    def __init__(self, daemon: Any) -> None:
        super().__init__(daemon)
        self.configuration_retry = ConfigurationRetry(self.state_handler)
        self.commit_gate = self.state_handler.sync_handler = CommitGate(self.state_handler)
        self.data_directory = Path(self.state_handler.data_dir)
        self.offline_demotion_lock = threading.Lock()
        # The result of SELECT_CHECKSUM_FAILURES at the start of each term that this node has led.
        self.initial_failures: dict[str, set[str]] = {}
        self.standby_repair = StandbyRepair(self.state_handler, self.dcs)
        self.dcs.read_own_position = lambda: self.build_position(
            self.state_handler.last_operation()
        )
        build_parameters = self.state_handler.config.build_recovery_params

        def build_pinned_parameters(member: Any) -> Any:
            parameters = build_parameters(member)
            parameters["recovery_target_timeline"] = str(read_term(self.data_directory)[1])
            return parameters

        # A standby never leaves its term, so its log cannot diverge from the term's primary.
        self.state_handler.config.build_recovery_params = build_pinned_parameters
        start_postmaster = PostmasterProcess.start

        def start_checked_postmaster(
            program: str, directory: str, configuration_path: str, options: list[str]
        ) -> Any:
            # Only a primary's shutdown checkpoint leaves nothing to replay.
            if self.state_handler.controldata().get("Database cluster state") != "shut down":
                self.dcs.has_unverified_log = True
            options += (f"--{name}={value}" for name, value in DURABILITY_SETTINGS.items())
            return start_postmaster(program, directory, configuration_path, options)

        PostmasterProcess.start = start_checked_postmaster

    def build_position(self, lsn: int) -> list[int]:
        return [*read_term(self.data_directory), lsn]

    def format_term(self) -> str:
        return format_term(self.data_directory)

    def has_same_term(self, member: Any) -> bool:
        return bool(member.tags.get("term") == self.format_term()) and not self.has_foreign_data()

    def has_foreign_data(self) -> bool:
        """Each new cluster counts its terms from the start, and has a new system identifier."""
        identifier = self.cluster.initialize
        return bool(identifier) and self.state_handler.sysid not in ("", None, identifier)

    def get_effective_tags(self) -> Any:
        tags = super().get_effective_tags() | {"term": self.format_term()}
        batch_rescue = self.standby_repair.batch_rescue
        if damaged_term := self.standby_repair.damaged_term or batch_rescue.damaged_term:
            tags["damaged_term"] = damaged_term
        if self.standby_repair.unreadable_name:
            tags["unreadable_name"] = self.standby_repair.unreadable_name
        # The leader then removes this node from the sync key, and checks its LSN to add it again.
        return tags | {"nosync": True} if self.dcs.has_unverified_log else tags

    def _get_node_to_follow(self, cluster: Any) -> Any:
        leader = super()._get_node_to_follow(cluster)
        return leader if leader and self.has_same_term(cluster.leader.member) else None

    def _handle_crash_recovery(self) -> None:
        """Recovery in single-user mode would append records to a log that may be an old copy."""

    def exit_as_leader(self, cause: str) -> NoReturn:
        """The supervisor then enters the cluster again, as a node whose disk may be faulty."""
        logger.error("Giving up the leader key and exiting, because %s", cause)
        self.dcs.delete_leader()
        sys.exit(os.EX_IOERR)

    def recover(self) -> Any:
        if self.has_lock(False):  # A replay could end at a damaged record, before the last commit.
            self.exit_as_leader("PostgreSQL stopped")
        return super().recover()

    def demote(self, mode: str) -> Any:
        """Patroni repeats a slow offline demotion in a second thread, and both start PostgreSQL."""
        if mode != "offline":
            return super().demote(mode)
        if not self.offline_demotion_lock.acquire(blocking=False):
            return None
        try:
            return super().demote(mode)
        finally:
            self.offline_demotion_lock.release()

    def bootstrap(self) -> str:
        return "waiting for a primary to copy the data from"

    def handle_starting_instance(self) -> Any:
        """Patroni calls this in each cycle without a background task, before it uses the data."""
        if self.dcs.has_unverified_log:
            if self.has_lock(False):
                self.exit_as_leader("PostgreSQL replayed its log")
            # `self.cluster` may predate the replay.
            sync_state = self.dcs.get_cluster(force=True).sync
            self.dcs.has_unverified_log = sync_state.matches(self.state_handler.name)
        self.configuration_retry.repeat_failed_write()
        self.standby_repair.batch_rescue.start_check(self.cluster.leader)
        leader = self.cluster.leader
        if leader and not self.has_lock(False) and (cause := self.find_cause_to_copy(leader)):
            message = f"copying the data of {leader.name}, because {cause}"
            self._async_executor.try_run_async(
                message, self.standby_repair.replace_data, args=(leader,)
            )
            return message
        if self.has_foreign_data():  # Patroni would exit.
            return "waiting for a primary to replace the data of another cluster"
        return super().handle_starting_instance()

    def find_cause_to_copy(self, leader: Any) -> str | None:
        is_stalled = self.standby_repair.update_stall_timer(leader)
        if is_stalled:
            cause = "this node cannot stream from it"
        elif not self.has_same_term(leader.member):
            cause = "it has another term"
        elif self.standby_repair.batch_rescue.standby_check.needs_copy:
            cause = "this node's data is damaged"
        else:
            return None
        return cause if self.standby_repair.is_usable_source(leader) else None

    def handle_long_action_in_progress(self) -> Any:
        self.standby_repair.cancel_obsolete_copy(self.cluster.leader)
        return super().handle_long_action_in_progress()

    def list_standby_candidates(self) -> list[str]:
        streaming_names = self.commit_gate.list_streaming_standbys()
        return [
            member.name
            for member in self.cluster.members
            if member.name in streaming_names
            and member.is_running
            and self.has_same_term(member)
            and not member.tags.get("nosync")
        ]

    def record_standby(self, name: str | None, lsn: str) -> bool:
        sync_state = {
            "leader": self.state_handler.name,
            "sync_standby": name,
            "position": self.build_position(parse_lsn(lsn)),
        }
        return bool(self.dcs.set_sync_state_value(json.dumps(sync_state), self.cluster.sync.index))

    def has_new_checksum_failure(self) -> bool:
        """A page that failed before this term may be repaired. If not, a copy finds it again."""
        failures = set(self.commit_gate.query_column(SELECT_CHECKSUM_FAILURES))
        return not failures <= self.initial_failures.setdefault(self.format_term(), failures)

    def exit_if_damaged(self) -> None:
        """No node can copy a damaged primary. Its disk is the faulty one, so another takes over."""
        # One damaged copy may be the fault of the disk that received it.
        damaged_terms = [member.tags.get("damaged_term") for member in self.cluster.members]
        if (
            self.has_new_checksum_failure()
            or not read_generation(self.data_directory)
            or damaged_terms.count(self.format_term()) > 1
        ):
            self.state_handler.stop("immediate")
            (self.data_directory / DAMAGE_FILE_NAME).touch()
            self.exit_as_leader(f"a file in {self.data_directory} is damaged")
        for member in self.cluster.members:
            name = member.tags.get("unreadable_name")
            if name and is_unreadable(self.data_directory / name):
                self.state_handler.stop("immediate")
                (self.data_directory / UNREADABLE_FILE_NAME).write_text(name)
                self.exit_as_leader(f"{self.data_directory / name} is unreadable")

    def process_sync_replication(self) -> None:
        if not self.state_handler.is_leader():  # The promotion is still in progress.
            return
        self.exit_if_damaged()
        candidates = self.list_standby_candidates()
        recorded_standby = self.cluster.sync.sync_standby
        if recorded_standby in candidates and recorded_standby == self.commit_gate.get_standby():
            return
        acknowledged_lsn = self.commit_gate.block_commits()
        if acknowledged_lsn is None:
            return
        if not candidates:
            # A node that restarts does not join while the sync key names it.
            if recorded_standby:
                self.record_standby(None, acknowledged_lsn)
            return
        standby = self.commit_gate.find_standby_with_lsn(candidates, acknowledged_lsn)
        if not standby:
            return
        try:
            with connect_database(self.state_handler.config.local_connect_kwargs) as connection:
                prepare_row_logging(connection, standby)
        except psycopg.Error as error:
            logger.error("Commits wait, because rows cannot be logged yet: %s", error)
            return
        # An unchanged value is written too: the new revision invalidates any delayed request.
        if self.record_standby(standby, acknowledged_lsn):
            self.commit_gate.set_standby(standby)
            logger.info("%s is the synchronous standby from LSN %s", standby, acknowledged_lsn)


def create_dcs(configuration: Any) -> FencedEtcd:
    shared_keys = ("name", "scope", "loop_wait", "ttl", "retry_timeout")
    return FencedEtcd(configuration["etcd3"] | {key: configuration[key] for key in shared_keys})


def main() -> None:
    if patroni_version != SUPPORTED_PATRONI_VERSION:
        logger.error("expected Patroni %s, found %s", SUPPORTED_PATRONI_VERSION, patroni_version)
        sys.exit(os.EX_CONFIG)
    patroni.dcs.get_dcs = create_dcs
    patroni.ha.Ha = FencedHa
    patroni.postgresql.config.ConfigWriter = AtomicConfigWriter
    run_patroni()


# Patroni starts PostgreSQL through multiprocessing, which imports this file again.
if __name__ == "__main__":
    main()
