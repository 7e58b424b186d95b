"""Finds damage that only a standby or only its primary has. It runs inside Patroni.

The primary's log assumes that both have the same pages, which is false if either has a stale one.
"""

import contextlib
import logging
import time
from collections.abc import Iterator
from typing import Any

from patroni import psycopg

from .blocking_sessions import LOCK_TIMEOUT_SECONDS, rewrite_table
from .index_check import has_unindexed_row, is_internal_error, run_damage_query
from .private_server import POLL_INTERVAL_SECONDS, connect_database, run_query
from .row_archive import KEY_COLUMNS, RowIdentity
from .table_repair import list_stored_rows, list_tables, needs_reindex

REPLAY_TIMEOUT_SECONDS = 2
SELECT_MISSING_FILES = """
    WITH tables AS (
        SELECT to_regclass('{table}')::oid UNION
        SELECT reltoastrelid FROM pg_class WHERE oid = to_regclass('{table}') AND reltoastrelid > 0)
    SELECT 1 FROM (
        TABLE tables UNION SELECT indexrelid FROM pg_index WHERE indrelid IN (TABLE tables)
    ) relations (id) WHERE (pg_stat_file(pg_relation_filepath(id), true)).size IS NULL
"""
# This reads no index, because only a primary obeys the marks of dead index entries.
SELECT_CATALOG_ROWS = """
    SELECT ctid, oid, relfilenode, relfilenode::text IN (
        SELECT pg_ls_dir('base/' || oid) FROM pg_database WHERE datname = current_database())
    FROM pg_class WHERE relpersistence = 'p'
"""
# An idle primary flushes only whole pages. The commit flushes the rest of a record that spans two.
SELECT_REPLAYABLE_LSN = """
    SET LOCAL synchronous_commit = local;
    SELECT CASE WHEN mod(lsn - '0/0', current_setting('wal_block_size')::int) = 0
        THEN pg_logical_emit_message(true, '', '') ELSE lsn END
    FROM pg_current_wal_flush_lsn() lsn
"""
CATALOG_KEYS = (["oid"], ["relname", "relnamespace"])

logger = logging.getLogger(__name__)


def is_table_damaged(connection: Any, table: str, expected_rows: set[RowIdentity]) -> bool:
    try:
        stored_rows = list_stored_rows(connection, table)
    except psycopg.Error as error:
        if is_internal_error(error):
            return True
        raise
    intact_keys = {identity.key for identity, _ in stored_rows if identity in expected_rows}
    expected_keys = {identity.key for identity in expected_rows if identity.table == table}
    return intact_keys != expected_keys or needs_reindex(connection, table, stored_rows)


def list_lost_tables(connection: Any) -> set[str]:
    """A stale catalog page can hide a table, or name a file that a rewrite has removed."""
    return {
        table
        for table in KEY_COLUMNS
        if run_damage_query(connection, SELECT_MISSING_FILES.format(table=table))
    }


def wait_for_replay(standby: Any, primary: Any) -> bool:
    ((lsn,),) = run_query(primary, SELECT_REPLAYABLE_LSN)
    deadline = time.monotonic() + REPLAY_TIMEOUT_SECONDS
    while not run_query(standby, "SELECT 1 WHERE pg_last_wal_replay_lsn() >= %s", lsn):
        if time.monotonic() > deadline:
            return False
        time.sleep(POLL_INTERVAL_SECONDS)
    return True


class StandbyCheck:
    """The state of the repair of one data directory."""

    def __init__(self, postgresql: Any) -> None:
        self.postgresql = postgresql
        # The tables that no check has found intact since their last rewrite.
        self.rewritten_tables: set[str] = set()
        # The damage is outside the result tables, as in a catalog.
        self.needs_copy = False

    @contextlib.contextmanager
    def connect_standby(self) -> Iterator[Any]:
        standby = None
        try:
            with connect_database(self.postgresql.config.local_connect_kwargs) as standby:
                yield standby
        except psycopg.Error as error:
            if standby is None:  # A failed connection has no SQLSTATE.
                self.needs_copy |= "invalid page in block" in str(error)
            elif error.cursor is not None and error.cursor.connection is standby:
                self.needs_copy |= is_internal_error(error)
            raise

    def check_primary_catalog(self, primary: Any) -> bool:
        """Returns False if the primary's disk has lost a table that this standby has."""
        if not (tables := list_lost_tables(primary)):
            return True
        with self.connect_standby() as standby:
            if not wait_for_replay(standby, primary):
                return True
            # A bench may have created the table meanwhile.
            if not (tables - list_lost_tables(standby)) & list_lost_tables(primary):
                return True
            standby_rows = set(run_query(standby, SELECT_CATALOG_ROWS))
        if standby_rows != set(run_query(primary, SELECT_CATALOG_ROWS)):
            return False
        # A former primary with a stale page has marked the entries of its lost rows as dead.
        if any(has_unindexed_row(primary, "pg_class", key) for key in CATALOG_KEYS):
            logger.warning("Rebuilding the indexes of the primary's pg_class")
            run_query(
                primary,
                f"SET LOCAL lock_timeout = '{LOCK_TIMEOUT_SECONDS}s';"
                " SET LOCAL synchronous_commit = local; REINDEX TABLE pg_class",
            )
        return True

    def repair_tables(self, primary: Any, expected_rows: set[RowIdentity]) -> None:
        with self.connect_standby() as standby:
            run_query(standby, f"SET lock_timeout = '{LOCK_TIMEOUT_SECONDS}s'")
            for table in list_tables(standby):
                self.repair_table(standby, primary, table, expected_rows)

    def repair_table(
        self, standby: Any, primary: Any, table: str, expected_rows: set[RowIdentity]
    ) -> None:
        """A rewrite on the primary logs every page of `table` and of its indexes."""
        while not self.needs_copy and is_table_damaged(standby, table, expected_rows):
            if is_table_damaged(primary, table, expected_rows):
                return
            if not wait_for_replay(standby, primary):
                return
            if not is_table_damaged(standby, table, expected_rows):
                break
            if table in self.rewritten_tables:
                self.needs_copy = True
                return
            logger.warning("Rewriting the primary's %s, because this standby's is damaged", table)
            rewrite_table(primary, table)
            self.rewritten_tables.add(table)
        self.rewritten_tables.discard(table)
