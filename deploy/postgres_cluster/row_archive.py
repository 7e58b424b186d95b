"""A node's append-only copy of the result tables, in a SQLite file that no replay can change.

Rows are JSON objects, as PostgreSQL's to_json formats them. The archive accepts only rows that pass
their own checksum. It keeps every payload that a key has had.
"""

import contextlib
import hashlib
import json
import os
import secrets
import sqlite3
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from .data_directory import rename_durably
from .node import ClusterError

TABLE = "public.curlew_batches"
SCHEMA_TABLE = "public.curlew_schema"
KEY_COLUMNS = {TABLE: ["run_id", "shard", "sequence"], SCHEMA_TABLE: ["version"]}
# Another thread holds the lock for as long as it reads a backlog of the log, or the whole archive.
LOCK_TIMEOUT_SECONDS = 24 * 3600
# The transaction_id of a committed row. PostgreSQL assigns it to no transaction.
COMMITTED_ID = 0
# Existing files must have exactly this text, including its whitespace.
TABLE_DEFINITION = """rows (
        transaction_id INTEGER, identity BLOB, checksum INTEGER, compressed_row BLOB,
        UNIQUE (transaction_id, identity) ON CONFLICT REPLACE)"""


class RowIdentity(NamedTuple):
    table: str
    key: tuple[Any, ...]
    # The MD5 of the payload, or None if PostgreSQL cannot read the payload.
    digest: str | None


class ArchiveError(ClusterError):
    """The archive cannot be read or written."""


class DamagedArchiveError(sqlite3.DatabaseError):
    """An entry fails its checksum, or the table definition is wrong."""

    sqlite_errorcode = sqlite3.SQLITE_CORRUPT


def encode_leb128(number: int) -> bytes:
    *low_groups, last_group = (
        number >> shift & 0x7F for shift in range(0, max(number.bit_length(), 1), 7)
    )
    return bytes([*(group | 0x80 for group in low_groups), last_group])


def identify_row(row: bytes) -> RowIdentity | None:
    """Returns None for a row that is not in the stored format, or that fails its checksum."""
    try:
        fields = json.loads(row)
        if "version" in fields:
            return RowIdentity(SCHEMA_TABLE, (fields["version"],), "")
        run_id, payload = fields["run_id"].encode(), bytes.fromhex(fields["payload"][2:])
        numbers = (encode_leb128(fields[name]) for name in ("shard", "sequence", "is_last"))
        contents = b"".join((encode_leb128(len(run_id)), run_id, *numbers, payload))
        if zlib.crc32(contents) != fields["checksum"]:
            return None
    except (AttributeError, KeyError, TypeError, ValueError):
        return None
    key = tuple(fields[name] for name in KEY_COLUMNS[TABLE])
    return RowIdentity(TABLE, key, hashlib.md5(payload, usedforsecurity=False).hexdigest())


class RowArchive:
    def __init__(self, database: sqlite3.Connection) -> None:
        self.database = database

    def add_row(self, row: bytes, transaction_id: int = COMMITTED_ID) -> RowIdentity | None:
        """Returns None for a refused row. One with a `transaction_id` awaits its commit."""
        if identity := identify_row(row):
            values = (json.dumps(identity).encode(), zlib.compress(row, 1))
            self.database.execute(
                "INSERT INTO rows (transaction_id, checksum, identity, compressed_row)"
                " VALUES (?, ?, ?, ?)",
                (transaction_id, zlib.crc32(b"".join(values)), *values),
            )
        return identity

    def commit_transaction(self, transaction_id: int) -> None:
        statement = "UPDATE rows SET transaction_id = ? WHERE transaction_id = ?"
        self.database.execute(statement, (COMMITTED_ID, transaction_id))

    def abort_transaction(self, transaction_id: int) -> None:
        self.database.execute("DELETE FROM rows WHERE transaction_id = ?", (transaction_id,))

    def save_changes(self) -> None:
        self.database.commit()

    def list_rows(self) -> list[RowIdentity]:
        """Verifies every entry, and returns the committed ones from the oldest to the newest."""
        identities = []
        for transaction_id, checksum, *values in self.database.execute(
            "SELECT transaction_id, checksum, CAST(identity AS BLOB), CAST(compressed_row AS BLOB)"
            " FROM rows ORDER BY rowid"
        ):
            if None in values or zlib.crc32(b"".join(values)) != checksum:
                raise DamagedArchiveError("an entry fails its checksum")
            if transaction_id == COMMITTED_ID:
                table, key, digest = json.loads(values[0])
                identities.append(RowIdentity(table, tuple(key), digest))
        return identities

    def read_row(self, identity: RowIdentity) -> str:
        """`identity` must be a result of `list_rows`."""
        statement = "SELECT compressed_row FROM rows WHERE transaction_id = ? AND identity = ?"
        parameters = (COMMITTED_ID, json.dumps(identity).encode())
        for (compressed_row,) in self.database.execute(statement, parameters).fetchall():
            with contextlib.suppress(zlib.error):
                if identify_row(row := zlib.decompress(compressed_row)) == identity:
                    return row.decode()
        raise DamagedArchiveError(f"the entry of {identity.key} is unreadable")


def prepare_table(database: sqlite3.Connection) -> None:
    """Creates the table, or verifies its definition, which has no checksum."""
    database.text_factory = bytes
    try:
        database.execute("PRAGMA synchronous = EXTRA")
        database.execute(f"CREATE TABLE IF NOT EXISTS {TABLE_DEFINITION}")
    except UnicodeDecodeError as error:  # SQLite's error message quotes the damaged text.
        raise DamagedArchiveError("the schema is malformed") from error
    definitions = database.execute("SELECT sql FROM sqlite_master WHERE sql NOT NULL").fetchall()
    if definitions != [(f"CREATE TABLE {TABLE_DEFINITION}".encode(),)]:
        raise DamagedArchiveError("the table definition has changed")


def is_file_damaged(path: Path, error: sqlite3.Error) -> bool:
    """Returns False for a lock or a lack of resources, which a new file would not remedy."""
    code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_OK)
    if code & 0xFF == sqlite3.SQLITE_CANTOPEN:
        return path.exists() and not os.access(path, os.R_OK)
    if code & 0xFF == sqlite3.SQLITE_IOERR:
        return code in (sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_SHORT_READ)
    return code & 0xFF not in (sqlite3.SQLITE_OK, sqlite3.SQLITE_BUSY, sqlite3.SQLITE_FULL)


@contextlib.contextmanager
def open_archive(
    node_directory: Path, system_identifier: int, lock_timeout_seconds: float = LOCK_TIMEOUT_SECONDS
) -> Iterator[RowArchive]:
    """Renames a damaged file, so that the next call creates an empty one."""
    path = node_directory / f"archive-{system_identifier}.db"
    try:
        with contextlib.closing(sqlite3.connect(path, timeout=lock_timeout_seconds)) as database:
            prepare_table(database)
            yield RowArchive(database)
    except sqlite3.Error as error:
        if is_file_damaged(path, error):
            rename_durably(path, path.with_suffix(f".kept-{secrets.token_hex(8)}"))
        raise ArchiveError(f"{path}: {error}") from error
