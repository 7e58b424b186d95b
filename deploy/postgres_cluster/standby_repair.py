"""Replaces a standby's data with a copy of the primary's. It runs inside Patroni."""

import logging
import re
import time
from pathlib import Path
from typing import Any

from patroni.postgresql.rewind import Rewind

from .batch_rescue import BatchRescue, DamagedCopyError
from .data_directory import READ_ERROR_PATTERN, prepare_replacement, read_generation
from .standby_check import StandbyCheck

STREAMING_TIMEOUT_SECONDS = 20

logger = logging.getLogger(__name__)


class StandbyRepair:
    """The only way in which a node enters a term, or recovers from data that cannot stream."""

    def __init__(self, postgresql: Any, dcs: Any) -> None:
        self.postgresql = postgresql
        self.dcs = dcs
        self.batch_rescue = BatchRescue(postgresql)
        self.timeout_seconds = STREAMING_TIMEOUT_SECONDS
        self.leader_revision: str | None = None
        self.stall_start_time = time.monotonic()
        self.is_copying = False
        # The term of the primary whose last copy was damaged, while this node needs a copy of it.
        self.damaged_term: str | None = None
        # The file that the primary could not read during the last copy.
        self.unreadable_name: str | None = None

    def is_streaming(self) -> bool:
        if self.postgresql.state != "running" or not self.postgresql.is_running():
            return False
        statement = "SELECT 1 FROM pg_stat_wal_receiver WHERE status = 'streaming'"
        return any(self.postgresql.query(statement))

    def update_stall_timer(self, leader: Any) -> bool:
        """Returns whether the timeout has expired. Call it in each cycle under another leader."""
        now = time.monotonic()
        if leader.index != self.leader_revision or self.is_streaming():
            self.timeout_seconds = STREAMING_TIMEOUT_SECONDS
            self.leader_revision, self.stall_start_time = leader.index, now
            self.damaged_term = None
        return now - self.stall_start_time >= self.timeout_seconds

    def is_usable_source(self, leader: Any) -> bool:
        if not leader.conn_url or leader.data.get("role") not in ("master", "primary"):
            return False
        login = leader.conn_kwargs(self.postgresql.config.superuser) | {"dbname": "postgres"}
        return bool(Rewind.check_leader_is_not_in_recovery(login))

    def is_same_leader(self, leader: Any) -> bool:
        return bool(leader and leader.index == self.leader_revision)

    def cancel_obsolete_copy(self, leader: Any) -> None:
        """A copy from a paused or unreachable primary would otherwise never end."""
        if self.is_copying and not self.is_same_leader(leader):
            self.postgresql.cancellable.cancel(kill=True)

    def copy_data(self, leader: Any, target: Path) -> bool:
        login = leader.conn_kwargs(self.postgresql.config.replication)
        command = [
            self.postgresql.pgcommand("pg_basebackup"),
            *("--checkpoint=fast", f"--pgdata={target}"),
            f"--dbname={self.postgresql.config.format_dsn(login, include_dbname=True)}",
        ]
        environment = self.postgresql.config.write_pgpass(login)
        self.is_copying = True
        output: dict[str, bytes] = {}
        try:
            status = self.postgresql.cancellable.call(command, env=environment, communicate=output)
        finally:
            self.is_copying = False
        message = output.get("stderr", b"").decode(errors="replace")
        if message:
            logger.warning("%s", message.strip())
        match = re.search(rf'ERROR: .*?"(.+)".*: ({READ_ERROR_PATTERN})', message)
        self.unreadable_name = match[1] if match else None
        return bool(status == 0)

    def check_copy(self, leader: Any, copy_directory: Path) -> bool:
        try:
            is_usable = self.batch_rescue.save_missing_batches(copy_directory)
        except DamagedCopyError as error:
            logger.error("The copy of the data of %s is damaged: %s", leader.name, error)
            self.damaged_term = leader.member.tags.get("term")
            return False
        self.damaged_term = None
        return is_usable

    def replace_data(self, leader: Any) -> bool | None:
        """Keeps the old data until the copy is complete and has every acknowledged commit.

        A result other than None starts Patroni's next cycle at once.
        """
        data_directory = Path(self.postgresql.data_dir)
        if self.postgresql.role != "uninitialized":
            self.postgresql.set_role("replica")  # Patroni would otherwise start a demotion.
        copy_directory = prepare_replacement(data_directory)
        self.postgresql._postmaster_proc = None  # Stop the server that has the lock file.
        # A stopped standby confirms nothing that the copy would lack.
        if not (
            self.postgresql.stop("immediate")
            and self.copy_data(leader, copy_directory)
            and read_generation(copy_directory)
            and self.check_copy(leader, copy_directory)
            and self.is_same_leader(self.dcs.get_cluster().leader)
        ):
            return None
        self.batch_rescue.log_reader.replace_data_directory(copy_directory)
        self.batch_rescue.next_check_time = 0
        self.batch_rescue.standby_check = StandbyCheck(self.postgresql)
        self.postgresql._sysid = None  # Patroni caches the identifier of the old data.
        self.postgresql.configure_server_parameters()
        # The copy may need longer than the timeout to replay its log.
        self.timeout_seconds *= 2
        self.stall_start_time = time.monotonic()
        return True
