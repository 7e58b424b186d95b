"""Finds indexes that disagree with their table, as after a zeroed page. It runs inside Patroni.

The amcheck extension cannot be installed in a copy, which is read-only.
"""

import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from patroni import psycopg

from .private_server import run_query

# The SQLSTATE class of internal_error, data_corrupted and index_corrupted.
INTERNAL_ERROR_CLASS = "XX"
# Returns the table, the key columns, the table's file and the file of each catalog index.
SELECT_INDEXES = """
    SELECT name, array_agg(quote_ident(attname)),
        pg_relation_filepath(indrelid), pg_relation_filepath(indexrelid)
    FROM pg_index
    JOIN pg_class ON pg_class.oid = indrelid
    JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY(indkey),
    concat(relnamespace::regnamespace, '.', relname) name
    WHERE relnamespace = 'pg_catalog'::regnamespace
    GROUP BY name, indrelid, indexrelid
"""
# The B-tree page layout of PostgreSQL's bufpage.h, itemid.h, itup.h and nbtree.h.
PAGE_SIZE = 8192
PAGE_HEADER_SIZE = 24
LOWER_OFFSET_AND_FLAGS = struct.Struct("=12xH8174xH2x")
BLOCK_NUMBER_AND_INFO = struct.Struct("=HH2xH")
BTP_LEAF, BTP_DELETED, LP_NORMAL, INDEX_ALT_TID_MASK = 1, 4, 1, 0x2000


def is_internal_error(error: Any) -> bool:
    return str(error.pgcode).startswith(INTERNAL_ERROR_CLASS)


def run_damage_query(connection: Any, statement: str) -> bool:
    """Returns whether `statement` returns a row, or fails because of damage."""
    try:
        return bool(run_query(connection, statement))
    except psycopg.Error as error:
        if is_internal_error(error):
            return True
        raise


def has_unindexed_row(connection: Any, table: str, key_columns: list[str]) -> bool:
    condition = " AND ".join(f"{name} = scanned.{name}" for name in (*key_columns, "ctid"))
    # OFFSET prevents a join, so that each row is looked up from the root of the index.
    statement = (
        "SET LOCAL enable_seqscan = off; SET LOCAL enable_tidscan = off; SET LOCAL jit = off;"
        f" SELECT 1 FROM {table} scanned"
        f" WHERE NOT EXISTS (SELECT FROM {table} WHERE {condition} OFFSET 0) LIMIT 1"
    )
    return run_damage_query(connection, statement)


def has_damaged_index(connection: Any, table: str, key_columns: list[str]) -> bool:
    """Also finds surplus entries. `key_columns` must be in the order of the index."""
    key = ", ".join(key_columns)
    # An index-only scan returns an entry whose ctid is unused, if its page is all-visible.
    # The scan for ctids comes second, because it hides such entries on the primary.
    statements = (
        "SET LOCAL enable_seqscan = off; SET LOCAL enable_sort = off; SET LOCAL jit = off;"
        f" SELECT 1 FROM (SELECT {column} FROM {table} ORDER BY {key}) indexed"
        f" HAVING count({column}) <> (SELECT count(ctid) FROM {table})"
        for column in (key_columns[0], "ctid")
    )
    has_wrong_count = any(run_damage_query(connection, statement) for statement in statements)
    return has_wrong_count or has_unindexed_row(connection, table, key_columns)


def list_indexed_blocks(index_path: Path) -> Iterator[int]:
    """Yields the table block of each live leaf entry, except for high keys and posting lists."""
    with index_path.open("rb") as file:
        while len(page := file.read(PAGE_SIZE)) == PAGE_SIZE:
            lower_offset, flags = LOWER_OFFSET_AND_FLAGS.unpack(page)
            if flags & (BTP_LEAF | BTP_DELETED) != BTP_LEAF:
                continue
            for (pointer,) in struct.iter_unpack("=I", page[PAGE_HEADER_SIZE:lower_offset]):
                if pointer >> 15 & 3 == LP_NORMAL:
                    high, low, info = BLOCK_NUMBER_AND_INFO.unpack_from(page, pointer & 0x7FFF)
                    if not info & INDEX_ALT_TID_MASK:
                        yield high << 16 | low


def has_lost_page(table_path: Path, index_path: Path) -> bool:
    """A crash can leave a page of zeros too, but none that an index refers to."""
    contents = table_path.read_bytes()
    try:
        offsets = {block * PAGE_SIZE for block in list_indexed_blocks(index_path)}
    except struct.error:
        return True
    return not all(any(contents[offset : offset + PAGE_HEADER_SIZE]) for offset in offsets)


def list_damaged_catalogs(connection: Any) -> set[str]:
    """The server must be local. A schema change during a copy can cause a false result for it."""
    directory = Path(run_query(connection, "SHOW data_directory")[0][0])
    return {
        table
        for table, columns, table_file, index_file in run_query(connection, SELECT_INDEXES)
        if has_unindexed_row(connection, table, columns)
        or has_lost_page(directory / table_file, directory / index_file)
    }
