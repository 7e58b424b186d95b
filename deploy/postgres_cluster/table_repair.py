"""Compares the result tables with a node's archive, and adds to each the rows that it lacks.

Rows are never changed or deleted, so the union is correct. It may include batches that were not
acknowledged. This module runs inside Patroni.
"""

import logging
from typing import Any

from patroni import psycopg

from .blocking_sessions import (
    LOCK_TIMEOUT_SECONDS,
    rewrite_table,
    run_locking_statement,
    terminate_old_blockers,
    wait_for_writers,
)
from .index_check import has_damaged_index, is_internal_error
from .private_server import run_query
from .row_archive import KEY_COLUMNS, TABLE, RowArchive, RowIdentity
from .row_logging import has_lost_functions, install_triggers

UNIQUE_VIOLATION_CODE = "23505"
FETCH_ROW_COUNT = 100
# Keeps the oldest of equal rows, which every snapshot sees. It fails if rows of one key differ.
# Two versions of a row can share a TOAST value, which DELETE removes and heap_force_kill does not.
MERGE_DUPLICATES_AND_REINDEX = """
    SET LOCAL enable_indexscan = off; SET LOCAL enable_indexonlyscan = off;
    SET LOCAL enable_bitmapscan = off;
    LOCK TABLE {table} IN EXCLUSIVE MODE;
    WITH duplicates AS (
        SELECT ctid, age(xmin), {key}, to_jsonb(stored) - 'commit_count' AS contents
        FROM {table} AS stored
        WHERE ({key}) IN (SELECT {key} FROM {table} GROUP BY {key} HAVING count(*) > 1))
    SELECT pg_temp.heap_force_kill('{table}', (array_agg(ctid ORDER BY age DESC))[2:])
        FROM duplicates
        WHERE NOT EXISTS (SELECT FROM duplicates GROUP BY {key} HAVING count(DISTINCT contents) > 1)
        GROUP BY {key};
    REINDEX TABLE {table}
"""
# DELETE would read the damaged TOAST value. The digest excludes a new row at the same ctid.
REMOVE_DAMAGED_ROW = f"""
    LOCK TABLE {TABLE} IN EXCLUSIVE MODE;
    SELECT pg_temp.heap_force_kill('{TABLE}', array_agg(ctid)) FROM {TABLE}
        WHERE ctid = %s AND curlew_compute_digest(payload) IS NOT DISTINCT FROM %s
"""
CREATE_KILL_FUNCTION = """
    CREATE OR REPLACE FUNCTION pg_temp.heap_force_kill(regclass, tid[]) RETURNS void
        AS 'pg_surgery' LANGUAGE C STRICT;
"""
# The setting disables the event trigger, which may depend on a damaged catalog.
CREATE_STAGING_TABLE = """
    SET LOCAL session_replication_role = replica;
    DROP TABLE IF EXISTS pg_temp.staged_rows; CREATE TEMPORARY TABLE staged_rows (fields json)
"""
INSERT_STAGED_ROWS = """
    INSERT INTO {table}
    SELECT parsed.* FROM staged_rows, json_populate_record(NULL::{table}, fields) parsed
    ON CONFLICT DO NOTHING
"""
# A truncated file cannot grow while its lost pages are in the cache, although they stay readable.
# The lock excludes a truncation by VACUUM.
SELECT_PAGES_BEYOND_END = """
    LOCK TABLE {table} IN ACCESS SHARE MODE;
    WITH tables AS (
        SELECT unnest(ARRAY[oid, reltoastrelid]) FROM pg_class WHERE oid = '{table}'::regclass)
    SELECT 1 FROM pg_class JOIN curlew_list_cached_pages() AS (
        id int, relfilenode oid, tablespace oid, database oid, fork int2, block int8,
        is_dirty bool, usage_count int2, pin_count int) USING (relfilenode)
    WHERE oid IN (
        TABLE tables UNION SELECT indexrelid FROM pg_index WHERE indrelid IN (TABLE tables))
    AND fork = 0 AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
    GROUP BY oid HAVING max(block) * current_setting('block_size')::int >= pg_relation_size(oid)
"""

# The identity and the ctid of a row.
StoredRow = tuple[RowIdentity, str]

logger = logging.getLogger(__name__)


def list_tables(connection: Any) -> list[str]:
    statement = "SELECT to_regclass(%s)"
    return [table for table in KEY_COLUMNS if run_query(connection, statement, table)[0][0]]


def list_stored_rows(connection: Any, table: str) -> list[StoredRow]:
    """Reads every payload, and does not use the primary key."""
    ((function,),) = run_query(connection, "SELECT to_regproc('pg_catalog.curlew_compute_digest')")
    digest_expression = f"{function or 'md5'}(payload)" if table == TABLE else "''"
    statement = f"SELECT ctid, {digest_expression}, {', '.join(KEY_COLUMNS[table])} FROM {table}"
    return [
        (RowIdentity(table, tuple(key), digest), tuple_id)
        for tuple_id, digest, *key in run_query(connection, statement)
    ]


def archive_table(
    connection: Any, table: str, archive: RowArchive, archived: set[RowIdentity]
) -> list[StoredRow]:
    """Adds the intact rows of `table` to `archive` and to `archived`. Returns all its rows."""
    stored_rows = list_stored_rows(connection, table)
    tuple_ids = [
        tuple_id
        for identity, tuple_id in stored_rows
        if identity.digest is not None and identity not in archived
    ]
    statement = (
        "SET LOCAL bytea_output = hex;"
        f" SELECT to_json(stored)::text FROM {table} stored WHERE ctid = ANY(%s::tid[])"
    )
    for index in range(0, len(tuple_ids), FETCH_ROW_COUNT):
        rows = run_query(connection, statement, tuple_ids[index : index + FETCH_ROW_COUNT])
        archived.update(filter(None, (archive.add_row(row.encode()) for (row,) in rows)))
        archive.save_changes()
    return stored_rows


def rebuild_indexes(connection: Any, table: str, next_statement: str, has_conflict: bool) -> None:
    """Runs `next_statement` in the same transaction.

    With `has_conflict`, rows of one key differ. Every attempt then fails, so none ends a writer.
    """

    def run_statement(statement: str) -> None:
        if has_conflict:
            run_query(connection, statement)
        else:
            run_locking_statement(connection, table, statement)

    try:
        run_statement(f"REINDEX TABLE {table}; {next_statement}")
    except psycopg.Error as error:
        if error.pgcode != UNIQUE_VIOLATION_CODE:
            raise
        # A repeated commit inserts a second row if the index lacks the first.
        merge = MERGE_DUPLICATES_AND_REINDEX.format(table=table, key=", ".join(KEY_COLUMNS[table]))
        run_statement(f"{merge}; {next_statement}")


def stage_rows(connection: Any, archive: RowArchive, identities: list[RowIdentity]) -> str:
    """Returns a statement that inserts the rows, which are of one table.

    The server runs it without this node, whose pause would otherwise prolong the locks.
    """
    if not identities:
        return ""
    run_query(connection, CREATE_STAGING_TABLE)
    for identity in identities:
        run_query(connection, "INSERT INTO staged_rows VALUES (%s)", archive.read_row(identity))
    return INSERT_STAGED_ROWS.format(table=identities[0].table)


def needs_reindex(connection: Any, table: str, stored_rows: list[StoredRow]) -> bool:
    has_duplicates = len({identity.key for identity, _ in stored_rows}) < len(stored_rows)
    return has_duplicates or has_damaged_index(connection, table, KEY_COLUMNS[table])


def repair_table(
    connection: Any, table: str, archive: RowArchive, expected_rows: list[RowIdentity]
) -> None:
    archived = set(expected_rows)
    stored_rows = archive_table(connection, table, archive, archived)
    intact_keys = {identity.key for identity, _ in stored_rows if identity in archived}
    newest_rows = {identity.key: identity for identity in expected_rows if identity.table == table}
    missing_rows = [identity for key, identity in newest_rows.items() if key not in intact_keys]
    if not (missing_rows or needs_reindex(connection, table, stored_rows)):
        return
    logger.warning("Repairing the primary's %s, which lacks %d rows", table, len(missing_rows))
    run_query(connection, CREATE_KILL_FUNCTION)
    terminate_old_blockers(connection, table, is_rewrite=False)
    for (_, key, digest), tuple_id in stored_rows:
        if table == TABLE and key in newest_rows and (digest is None or key not in intact_keys):
            run_locking_statement(connection, table, REMOVE_DAMAGED_ROW, tuple_id, digest)
    insert_statement = stage_rows(connection, archive, missing_rows)
    kept_rows = {row for row, _ in stored_rows if row.key in intact_keys and row.digest is not None}
    has_conflict = len(kept_rows) > len(intact_keys)
    try:
        # The index may still point to a lost row. Its new file also tells readers of the repair.
        rebuild_indexes(connection, table, insert_statement, has_conflict)
    except psycopg.Error as error:
        if missing_rows and (error.pgcode == UNIQUE_VIOLATION_CODE or is_internal_error(error)):
            run_query(connection, insert_statement)
        raise


def repair_tables(connection: Any, archive: RowArchive, expected_rows: list[RowIdentity]) -> bool:
    """Returns False if a writer or an unfinished promotion prevents the comparison."""
    # No lock is held during a wait for the standby. The archive keeps the rows in any case.
    run_query(connection, "SET synchronous_commit = local")
    run_query(connection, f"SET lock_timeout = '{LOCK_TIMEOUT_SECONDS}s'")
    tables = list_tables(connection)
    ((is_standby,),) = run_query(connection, "SELECT pg_is_in_recovery()")
    if is_standby or not wait_for_writers(connection, tables):
        return False
    if has_lost_functions(connection):  # The row trigger would fail each INSERT of a repair.
        install_triggers(connection)
    for table in tables:
        try:
            repair_table(connection, table, archive, expected_rows)
        except psycopg.Error as error:
            if not is_internal_error(error):
                raise
            logger.warning("Rewriting the primary's %s: %s", table, error)
            rewrite_table(connection, table)
            repair_table(connection, table, archive, expected_rows)
    install_triggers(connection)
    for table in tables:
        if run_query(connection, SELECT_PAGES_BEYOND_END.format(table=table)):
            logger.warning("Rewriting the primary's %s, because a file is truncated", table)
            rewrite_table(connection, table)
    return True
