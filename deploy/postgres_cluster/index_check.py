"""Finds indexes that lack rows of their table, as after a zeroed page. It runs inside Patroni.

The amcheck extension cannot be installed in a copy, which is read-only.
"""

from typing import Any

from patroni import psycopg

from .private_server import run_query

# The SQLSTATE class of internal_error, data_corrupted and index_corrupted.
INTERNAL_ERROR_CLASS = "XX"
# Returns the table and the key columns of each catalog index, and of each given table's key.
SELECT_INDEXES = """
    SELECT name, array_agg(quote_ident(attname))
    FROM pg_index
    JOIN pg_class ON pg_class.oid = indrelid
    JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY(indkey),
    concat(relnamespace::regnamespace, '.', relname) name
    WHERE relnamespace = 'pg_catalog'::regnamespace OR (indisprimary AND name = ANY(%s))
    GROUP BY name, indexrelid
"""


def has_unindexed_row(connection: Any, table: str, key_columns: list[str]) -> bool:
    condition = " AND ".join(f"{name} = scanned.{name}" for name in (*key_columns, "ctid"))
    # OFFSET prevents a join, so that each row is looked up from the root of the index.
    statement = (
        f"SELECT 1 FROM {table} scanned"
        f" WHERE NOT EXISTS (SELECT FROM {table} WHERE {condition} OFFSET 0) LIMIT 1"
    )
    try:
        return bool(run_query(connection, statement))
    except psycopg.Error as error:
        if (error.pgcode or "").startswith(INTERNAL_ERROR_CLASS):
            return True
        raise


def list_tables_with_damaged_index(connection: Any, tables: list[str]) -> set[str]:
    """Checks `tables` and the system catalogs. It changes the planner settings of `connection`."""
    indexes = run_query(connection, SELECT_INDEXES, tables)
    run_query(connection, "SET enable_seqscan = off; SET enable_tidscan = off; SET jit = off")
    return {table for table, columns in indexes if has_unindexed_row(connection, table, columns)}
