"""Keeps every batch in the node's archive, and commits again those that the primary has lost.

No checksum detects a wrong commit status, a zeroed or stale page or a truncated table on the
primary, and both a copy and a replay spread such damage. This module runs inside Patroni.
"""

import logging
import shutil
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from patroni import psycopg

from .blocking_sessions import LOCK_TIMEOUT_CODE
from .data_directory import SCRATCH_SUFFIX, UNCOMPARED_FILE_NAME, format_term, has_data
from .index_check import list_damaged_catalogs
from .log_reader import LogReader
from .node import ClusterError, synchronize_directory
from .private_server import connect_database, open_directory, run_query
from .read_confirmation import list_read_requests, reply_to_readers
from .row_archive import ArchiveError, open_archive
from .row_logging import has_lost_functions
from .standby_check import StandbyCheck, wait_for_replay
from .table_repair import archive_table, list_tables, repair_tables

# It doubles each time that it expires.
REPLAY_TIMEOUT_SECONDS = 60
MIN_CHECK_INTERVAL_SECONDS = 4
# The interval between two checks of a large store, as a multiple of the duration of one.
CHECK_INTERVAL_FACTOR = 10
CHECK_LOCK_TIMEOUT_SECONDS = 10
CONNECTION_TIMEOUTS = {"connect_timeout": 10, "keepalives_idle": 10, "keepalives_interval": 2}
DATA_CORRUPTED_CODE = "XX001"
READ_ERRORS = (ClusterError, OSError, ValueError, psycopg.Error)

Result = TypeVar("Result")

logger = logging.getLogger(__name__)


class DamagedCopyError(Exception):
    """The primary's disk or this node's has damaged the copy."""


class CheckTarget(NamedTuple):
    """The primary that a check compares with this node's archive."""

    login: dict[str, Any]
    term: str | None
    is_local: bool


def read_directory(
    postgresql: Any, directory: Path, timeout_seconds: float, read_data: Callable[[Any], Result]
) -> Result:
    """Calls `read_data` with a connection. No server may run in `directory`.

    If the log ends in a transaction with an exclusive lock, only a promotion releases the lock.
    That starts a timeline, so it is done in a temporary duplicate of `directory`.
    """
    if not has_data(directory):
        raise ClusterError(f"{directory} lacks global/pg_control")
    with open_directory(postgresql, directory, timeout_seconds) as connection:
        if not run_query(connection, "SELECT 1 FROM pg_locks WHERE mode = 'AccessExclusiveLock'"):
            return read_data(connection)
    duplicate = directory.with_suffix(SCRATCH_SUFFIX)
    try:
        shutil.copytree(directory, duplicate)
        with open_directory(postgresql, duplicate, timeout_seconds) as connection:
            if not run_query(connection, "SELECT pg_promote(true, %s)", int(timeout_seconds))[0][0]:
                raise TimeoutError(f"the promotion did not end in {timeout_seconds} s")
            return read_data(connection)
    finally:
        shutil.rmtree(duplicate, ignore_errors=True)


def read_identifier(connection: Any) -> int:
    return int(run_query(connection, "SELECT system_identifier FROM pg_control_system()")[0][0])


class BatchRescue:
    def __init__(self, postgresql: Any) -> None:
        self.postgresql = postgresql
        self.data_directory = Path(postgresql.data_dir)
        self.timeout_seconds = REPLAY_TIMEOUT_SECONDS
        self.has_failed_comparison = False
        self.log_reader = LogReader(postgresql)
        self.standby_check = StandbyCheck(postgresql)
        self.check_threads: dict[str, threading.Thread] = {}
        self.next_check_time = 0.0
        self.last_check_seconds = 0.0
        # The term of a primary that has lost functions or a table that this standby has.
        self.damaged_term: str | None = None

    def archive_tables(self, connection: Any) -> int:
        """Returns the system identifier of the data, which selects the archive."""
        identifier = read_identifier(connection)
        with open_archive(self.data_directory.parent, identifier) as archive:
            archived = set(archive.list_rows())
            for table in list_tables(connection):
                archive_table(connection, table, archive, archived)
        return identifier

    def save_missing_batches(self, copy_directory: Path) -> bool:
        """Returns whether the copy may replace the data directory. PostgreSQL must be stopped.

        Raises DamagedCopyError only for damage that PostgreSQL has identified as such.
        """
        try:
            identifier, catalogs = read_directory(
                self.postgresql,
                copy_directory,
                self.timeout_seconds,
                lambda copy: (self.archive_tables(copy), list_damaged_catalogs(copy)),
            )
            self.verify_checksums(copy_directory)
            if catalogs:
                raise ClusterError(f"{', '.join(sorted(catalogs))} or an index of it is damaged")
        except ArchiveError as error:
            self.report_error("Keeping this node's data, because its archive is unusable", error)
            return False
        except READ_ERRORS as error:
            self.report_error("Keeping this node's data, because the copy is unreadable", error)
            if getattr(error, "pgcode", None) == DATA_CORRUPTED_CODE:
                raise DamagedCopyError(error) from error
            return False
        if not any(self.data_directory.glob("*")):
            return True
        marker_path = self.data_directory / UNCOMPARED_FILE_NAME
        is_retry, self.has_failed_comparison = self.has_failed_comparison, False
        try:
            self.archive_own_data(identifier)
        except READ_ERRORS as error:
            # A signal may have ended the private server. A node that is stopping never retries.
            if not (is_retry or isinstance(error, TimeoutError)):
                self.report_error(f"Retrying the comparison of {self.data_directory}", error)
                self.has_failed_comparison = True
                return False
            self.report_error(f"{self.data_directory} is not compared, and will be kept", error)
            marker_path.touch()
            synchronize_directory(self.data_directory)
            return True
        marker_path.unlink(missing_ok=True)
        return True

    def verify_checksums(self, directory: Path) -> None:
        """pg_basebackup skips each page whose LSN, which may be the damaged part, is recent."""
        command = [self.postgresql.pgcommand("pg_checksums"), "--check", directory]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if "checksum verification failed" in result.stderr:
            raise DamagedCopyError(result.stderr)
        if result.returncode != 0:
            raise ClusterError(result.stderr)

    def report_error(self, message: str, error: Exception) -> None:
        logger.error("%s: %s", message, error)
        if isinstance(error, TimeoutError):
            self.timeout_seconds *= 2

    def archive_own_data(self, expected_identifier: int) -> None:
        """The tables may have rows that predate the archive, and the log rows that they lost."""
        try:
            self.log_reader.archive_new_rows()
        finally:
            identifier = read_directory(
                self.postgresql, self.data_directory, self.timeout_seconds, self.archive_tables
            )
        if identifier != expected_identifier:
            raise ClusterError("it has the data of another cluster")

    def start_check(self, leader: Any) -> None:
        """Call it in each cycle. A check of a paused primary does not block one of the next."""
        if not (leader and leader.conn_url):
            self.next_check_time = 0
            return
        thread = self.check_threads.get(leader.name)
        if not (thread and thread.is_alive()):
            login = leader.conn_kwargs(self.postgresql.config.superuser) | CONNECTION_TIMEOUTS
            term = leader.member.tags.get("term")
            target = CheckTarget(login, term, leader.name == self.postgresql.name)
            thread = threading.Thread(target=self.check_primary, args=(target,), daemon=True)
            self.check_threads[leader.name] = thread
            thread.start()

    def is_running_standby(self) -> bool:
        return bool(self.postgresql.role == "replica" and self.postgresql.state == "running")

    def accept_read_requests(self, target: CheckTarget) -> list[int]:
        """Returns the waiting requests, if this node's log has every commit before them."""
        try:
            is_running = target.is_local or self.is_running_standby()
            if not is_running or target.term != format_term(self.data_directory):
                return []
            with connect_database(target.login) as primary:
                request_ids = list_read_requests(primary)
                if target.is_local or not request_ids:
                    return request_ids
                with self.standby_check.connect_standby() as standby:
                    return request_ids if wait_for_replay(standby, primary) else []
        except READ_ERRORS as error:
            logger.error("Cannot accept the requests of the primary's readers yet: %s", error)
        return []

    def report_damaged_primary(self, target: CheckTarget) -> None:
        logger.error("The primary of term %s has lost a file or rows of its catalog", target.term)
        self.damaged_term = target.term

    def compare_tables(self, primary: Any, target: CheckTarget, request_ids: list[int]) -> bool:
        """Returns False if the comparison must be repeated in the next cycle."""
        if has_lost_functions(primary):
            # Their page also had built-in functions, and a write to it would spread that loss.
            if not self.is_running_standby():
                return False
            with self.standby_check.connect_standby() as standby:
                if not wait_for_replay(standby, primary):
                    return False
                if not has_lost_functions(standby) and has_lost_functions(primary):
                    self.report_damaged_primary(target)
                    return False
        is_following = self.is_running_standby() and target.term == format_term(self.data_directory)
        if is_following and not self.standby_check.check_primary_catalog(primary):
            self.report_damaged_primary(target)
            return False
        self.damaged_term = None
        identifier, directory = read_identifier(primary), self.data_directory.parent
        with open_archive(directory, identifier, CHECK_LOCK_TIMEOUT_SECONDS) as archive:
            expected_rows = archive.list_rows()
            tables = list_tables(primary)
            if not repair_tables(primary, archive, expected_rows):
                return False
        # No repair restores the rows of a table that does not exist.
        if request_ids and {row.table for row in expected_rows}.issubset(tables):
            reply_to_readers(primary, request_ids, target.is_local)
        if self.is_running_standby():
            self.standby_check.repair_tables(primary, set(expected_rows))
        return True

    def check_primary(self, target: CheckTarget) -> None:
        request_ids = self.accept_read_requests(target)
        if not request_ids and time.monotonic() < self.next_check_time:
            return
        try:
            if has_data(self.data_directory):
                self.log_reader.archive_new_rows()
        except READ_ERRORS as error:
            logger.error("Keeping the log, because its batches cannot be archived: %s", error)
            request_ids = []
        start_time = time.monotonic()
        try:
            with connect_database(target.login) as connection:
                if not self.compare_tables(connection, target, request_ids):
                    return
        except READ_ERRORS as error:
            logger.error("Cannot compare or repair the primary's tables yet: %s", error)
            if getattr(error, "pgcode", None) in (None, LOCK_TIMEOUT_CODE):
                return
        # The shorter of two durations excludes a single pause or repair.
        duration_seconds = time.monotonic() - start_time
        interval_seconds = CHECK_INTERVAL_FACTOR * min(duration_seconds, self.last_check_seconds)
        self.last_check_seconds = duration_seconds
        self.next_check_time = time.monotonic() + max(interval_seconds, MIN_CHECK_INTERVAL_SECONDS)
