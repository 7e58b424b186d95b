"""Finds indexes that lack rows of their table, as after a zeroed page. It runs inside Patroni.

The amcheck extension cannot be installed in a copy, which is read-only.
"""

from typing import Any

from patroni import psycopg

from .private_server import run_query

# The SQLSTATE class of internal_error, data_corrupted and index_corrupted.
INTERNAL_ERROR_CLASS = "XX"
# Returns the table and the key columns of each catalog index.
SELECT_INDEXES = """
    SELECT name, array_agg(quote_ident(attname))
    FROM pg_index
    JOIN pg_class ON pg_class.oid = indrelid
    JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY(indkey),
    concat(relnamespace::regnamespace, '.', relname) name
    WHERE relnamespace = 'pg_catalog'::regnamespace
    GROUP BY name, indexrelid
"""


def is_internal_error(error: Any) -> bool:
    return str(error.pgcode).startswith(INTERNAL_ERROR_CLASS)


def has_unindexed_row(connection: Any, table: str, key_columns: list[str]) -> bool:
    condition = " AND ".join(f"{name} = scanned.{name}" for name in (*key_columns, "ctid"))
    # OFFSET prevents a join, so that each row is looked up from the root of the index.
    statement = (
        "SET LOCAL enable_seqscan = off; SET LOCAL enable_tidscan = off; SET LOCAL jit = off;"
        f" SELECT 1 FROM {table} scanned"
        f" WHERE NOT EXISTS (SELECT FROM {table} WHERE {condition} OFFSET 0) LIMIT 1"
    )
    try:
        return bool(run_query(connection, statement))
    except psycopg.Error as error:
        if is_internal_error(error):
            return True
        raise


def list_damaged_catalogs(connection: Any) -> set[str]:
    indexes = run_query(connection, SELECT_INDEXES)
    return {table for table, columns in indexes if has_unindexed_row(connection, table, columns)}
