"""Waits for or terminates the sessions that block a comparison or a repair. It runs inside Patroni.

A session may reach its commit between its selection and the signal. PostgreSQL then closes the
connection without a reply, so a termination never acknowledges a commit that the standby lacks.
"""

import time
from typing import Any

from patroni import psycopg

from .private_server import POLL_INTERVAL_SECONDS, run_query

LOCK_TIMEOUT_CODE = "55P03"
LOCK_TIMEOUT_SECONDS = 2
# A reader waits for a comparison meanwhile, for read_confirmation.MIN_TIMEOUT_SECONDS.
COPY_INACTIVITY_TIMEOUT_SECONDS = 20
# A repair that overlapped the COPY of pg_restore would insert its rows a second time.
IS_OUTSIDE_COPY = "pid NOT IN (SELECT pid FROM pg_stat_progress_copy)"
# A transaction that waits for its client or for a lock has logged no commit, and may never end.
SELECT_WRITERS = f"""
    SELECT virtualtransaction FROM pg_locks
    WHERE relation = ANY(%s::regclass[]) AND mode = 'RowExclusiveLock' AND pid NOT IN (
        SELECT pid FROM pg_stat_activity WHERE {IS_OUTSIDE_COPY}
        AND (wait_event = 'ClientRead' OR wait_event_type = 'Lock'))
"""
# The tables of pg_restore --single-transaction are invisible, but block a second restore.
SELECT_WAITING_COPIES = """
    SELECT pid, query_start, bytes_processed
    FROM pg_stat_progress_copy JOIN pg_stat_activity USING (pid, datname)
    WHERE datname = current_database() AND wait_event = 'ClientRead' AND (
        relid = ANY(%s::regclass[]) OR pid IN (
            SELECT unnest(pg_blocking_pids(pid)) FROM pg_locks WHERE NOT granted))
"""
# REINDEX waits for a transaction that has read the table, and for a writer whose client is lost.
# A rewrite also waits for pg_dump, which locks no index.
TERMINATE_OLD_BLOCKERS = f"""
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity JOIN pg_locks USING (pid), pg_index
    WHERE indrelid = %s::regclass AND datname = current_database() AND granted
    AND now() - xact_start > '10 s' AND (
        (relation = indexrelid OR relation = indrelid AND %s)
        AND mode = 'AccessShareLock' AND backend_xid IS NULL
        OR relation = indrelid AND mode = 'RowExclusiveLock' AND wait_event = 'ClientRead'
        AND now() - state_change > '10 s' AND {IS_OUTSIDE_COPY})
"""
# It has an effect only if a writer that waits for its client has outlasted the lock timeout.
# The writers that were queued behind the repair have written nothing yet, and may be as slow.
TERMINATE_SLOW_WRITERS = f"""
    WITH writers AS (
        SELECT pid, wait_event, backend_xid, xact_start
        FROM pg_stat_activity JOIN pg_locks USING (pid)
        WHERE relation = %s::regclass AND datname = current_database()
        AND mode = 'RowExclusiveLock' AND {IS_OUTSIDE_COPY})
    SELECT pg_terminate_backend(pid) FROM writers
    WHERE (wait_event = 'ClientRead' OR backend_xid IS NULL) AND EXISTS (
        SELECT FROM writers
        WHERE wait_event = 'ClientRead' AND now() - xact_start > '{LOCK_TIMEOUT_SECONDS} s')
"""


def list_persistent_rows(
    connection: Any, statement: str, tables: list[str], duration_seconds: float
) -> set[tuple[Any, ...]]:
    """Returns the rows that are in every result of `statement` for `duration_seconds`."""
    deadline = time.monotonic() + duration_seconds
    rows = set(run_query(connection, statement, tables))
    while rows and time.monotonic() < deadline:
        time.sleep(POLL_INTERVAL_SECONDS)
        rows.intersection_update(run_query(connection, statement, tables))
    return rows


def wait_for_writers(connection: Any, tables: list[str]) -> bool:
    """A commit is in the log, and so in an archive, before its rows are visible."""
    for process_id, *_ in list_persistent_rows(
        connection, SELECT_WAITING_COPIES, tables, COPY_INACTIVITY_TIMEOUT_SECONDS
    ):
        run_query(connection, "SELECT pg_terminate_backend(%s)", process_id)
    return not list_persistent_rows(connection, SELECT_WRITERS, tables, LOCK_TIMEOUT_SECONDS)


def terminate_old_blockers(connection: Any, table: str, *, is_rewrite: bool) -> None:
    run_query(connection, TERMINATE_OLD_BLOCKERS, table, is_rewrite)


def run_locking_statement(connection: Any, table: str, statement: str, *parameters: object) -> None:
    """Runs `statement`, whose lock excludes the writers of `table`, even if slow ones overlap."""
    try:
        run_query(connection, statement, *parameters)
    except psycopg.Error as error:
        is_blocked = error.pgcode == LOCK_TIMEOUT_CODE
        if not (is_blocked and run_query(connection, TERMINATE_SLOW_WRITERS, table)):
            raise
        run_query(connection, statement, *parameters)


def rewrite_table(connection: Any, table: str) -> None:
    terminate_old_blockers(connection, table, is_rewrite=True)
    run_locking_statement(connection, table, f"VACUUM FULL {table}")
