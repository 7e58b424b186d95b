"""A node's append-only copy of the result tables, in a SQLite file that no replay can change.

Rows are JSON objects, as PostgreSQL's to_json formats them. The archive accepts only rows that pass
their own checksum. It keeps every payload that a key has had.
"""

import contextlib
import hashlib
import json
import logging
import os
import secrets
import sqlite3
import subprocess
import threading
import time
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from .data_directory import rename_durably
from .node import ClusterError

TABLE = "public.curlew_batches"
SCHEMA_TABLE = "public.curlew_schema"
KEY_COLUMNS = {TABLE: ["run_id", "shard", "sequence"], SCHEMA_TABLE: ["version"]}
# Another thread holds the lock for as long as it reads a backlog of the log, or the whole archive.
LOCK_TIMEOUT_SECONDS = 24 * 3600
LOCK_POLL_SECONDS = 0.1
LOCK_WARNING_INTERVAL_SECONDS = 10
# The database comes first. SQLite discards a log or a journal that it finds beside an empty one.
FILE_SUFFIXES = ("", "-wal", "-shm", "-journal")
# SQLite treats a file as read-only if this byte of its header exceeds MAX_WRITE_VERSION.
WRITE_VERSION_OFFSET = 18
MAX_WRITE_VERSION = 2
LOG_CHUNK_BYTES = 1 << 20
# The transaction_id of a committed row. PostgreSQL assigns it to no transaction.
COMMITTED_ID = 0
# Existing files must have exactly this text, including its whitespace.
TABLE_DEFINITION = """rows (
        transaction_id INTEGER, identity BLOB, checksum INTEGER, compressed_row BLOB,
        UNIQUE (transaction_id, identity) ON CONFLICT REPLACE)"""

# SQLite opens the files of a database by name, so no thread may rename them meanwhile.
rename_lock = threading.Lock()
logger = logging.getLogger(__name__)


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


def read_inode(path: Path) -> int | None:
    try:
        return path.stat().st_ino
    except FileNotFoundError:
        return None


def get_error_code(error: sqlite3.Error) -> int:
    return getattr(error, "sqlite_errorcode", sqlite3.SQLITE_OK)


class RowArchive:
    database: sqlite3.Connection

    def __init__(self, path: Path, lock_timeout_seconds: float) -> None:
        self.path = path
        self.lock_timeout_seconds = lock_timeout_seconds
        self.inode: int | None = None

    def open_database(self) -> None:
        with rename_lock, contextlib.ExitStack() as stack:
            check_permissions(self.path)
            try:
                self.database = sqlite3.connect(self.path, timeout=LOCK_POLL_SECONDS)
            finally:
                self.inode = read_inode(self.path)
            stack.callback(self.database.close)
            prepare_table(self.database, self.path)
            stack.pop_all()

    def retry_while_locked(self, operation: Callable[[], object]) -> None:
        start_time = warning_time = time.monotonic()
        while True:
            try:
                operation()
                return
            except sqlite3.Error as error:
                is_expired = time.monotonic() - start_time >= self.lock_timeout_seconds
                if is_expired or get_error_code(error) & 0xFF != sqlite3.SQLITE_BUSY:
                    raise
            if time.monotonic() - warning_time >= LOCK_WARNING_INTERVAL_SECONDS:
                logger.warning("Waiting for another connection to unlock %s", self.path)
                warning_time = time.monotonic()
            time.sleep(LOCK_POLL_SECONDS)

    def execute_write(self, statement: str, parameters: tuple[object, ...]) -> None:
        if not self.database.in_transaction:
            self.retry_while_locked(lambda: self.database.execute("BEGIN IMMEDIATE"))
        self.database.execute(statement, parameters)

    def is_replaced(self) -> bool:
        return read_inode(self.path) != self.inode

    def add_row(self, row: bytes, transaction_id: int = COMMITTED_ID) -> RowIdentity | None:
        """Returns None for a refused row. One with a `transaction_id` awaits its commit."""
        if identity := identify_row(row):
            values = (json.dumps(identity).encode(), zlib.compress(row, 1))
            self.execute_write(
                "INSERT INTO rows (transaction_id, checksum, identity, compressed_row)"
                " VALUES (?, ?, ?, ?)",
                (transaction_id, zlib.crc32(b"".join(values)), *values),
            )
        return identity

    def commit_transaction(self, transaction_id: int) -> None:
        statement = "UPDATE rows SET transaction_id = ? WHERE transaction_id = ?"
        self.execute_write(statement, (COMMITTED_ID, transaction_id))

    def abort_transaction(self, transaction_id: int) -> None:
        self.execute_write("DELETE FROM rows WHERE transaction_id = ?", (transaction_id,))

    def save_changes(self) -> None:
        self.database.commit()
        if self.is_replaced():
            raise ArchiveError(f"{self.path} was replaced while it was open")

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


def rewrite_log(path: Path) -> None:
    """Makes the log of the database `path` durable. The caller must hold the write lock.

    Linux marks the pages of a failed fsync as clean, and SQLite's recovery accepts their frames
    from the page cache. On the disk, the log would end before them and before every later commit.
    """
    log_path = Path(f"{path.resolve()}-wal")
    try:
        with contextlib.suppress(FileNotFoundError), log_path.open("r+b") as log:
            while chunk := log.read(LOG_CHUNK_BYTES):
                log.seek(-len(chunk), os.SEEK_CUR)
                log.write(chunk)
            log.flush()
            if log.tell() > 0:
                os.fdatasync(log)
    except OSError as error:
        raise ArchiveError(f"cannot rewrite {log_path}: {error}") from error


def prepare_table(database: sqlite3.Connection, path: Path) -> None:
    """Creates the table, or verifies its definition, which has no checksum."""
    database.text_factory = bytes
    try:
        database.execute("PRAGMA synchronous = EXTRA")
        # With a rollback journal, any reader of the file would block each commit.
        database.execute("PRAGMA journal_mode = WAL")
        # SQLite neither synchronizes nor repeats a partial checkpoint, so a failed writeback would
        # lose its pages. The last connection to close copies the whole log.
        database.execute("PRAGMA wal_autocheckpoint = 0")
        database.execute("BEGIN IMMEDIATE")
        rewrite_log(path)
        database.execute(f"CREATE TABLE IF NOT EXISTS {TABLE_DEFINITION}")
        database.commit()
    except UnicodeDecodeError as error:  # SQLite's error message quotes the damaged text.
        raise DamagedArchiveError("the schema is malformed") from error
    definitions = database.execute("SELECT sql FROM sqlite_master WHERE sql NOT NULL").fetchall()
    if definitions != [(f"CREATE TABLE {TABLE_DEFINITION}".encode(),)]:
        raise DamagedArchiveError("the table definition has changed")


def has_damaged_write_version(path: Path) -> bool:
    """Reads in a subprocess, because closing `path` here would release this process's locks."""
    command = ["head", f"--bytes={WRITE_VERSION_OFFSET + 1}", str(path)]
    header = subprocess.run(command, capture_output=True, check=False).stdout
    return any(version > MAX_WRITE_VERSION for version in header[WRITE_VERSION_OFFSET:])


def is_file_damaged(path: Path, error: sqlite3.Error) -> bool:
    """Returns False for a lock or a lack of resources, which a new file would not remedy."""
    code = get_error_code(error)
    if code & 0xFF == sqlite3.SQLITE_READONLY:
        # A reader that runs as root briefly owns the -wal and -shm files that it creates.
        return has_damaged_write_version(path)
    if code & 0xFF == sqlite3.SQLITE_IOERR:
        return code in (sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_SHORT_READ)
    return code & 0xFF not in (
        sqlite3.SQLITE_OK,
        sqlite3.SQLITE_BUSY,
        sqlite3.SQLITE_PROTOCOL,
        sqlite3.SQLITE_FULL,
        sqlite3.SQLITE_CANTOPEN,
    )


def list_database_files(path: Path) -> dict[str, Path]:
    """Returns the existing files of the database `path`, by suffix."""
    paths = {suffix: Path(f"{path}{suffix}") for suffix in FILE_SUFFIXES}
    return {suffix: file_path for suffix, file_path in paths.items() if file_path.exists()}


def check_permissions(path: Path) -> None:
    """The error of SQLite does not name the file that lacks a permission."""
    for file_path in (path.parent, *list_database_files(path).values()):
        if not os.access(file_path, os.R_OK | os.W_OK, effective_ids=True) and file_path.exists():
            raise ArchiveError(f"user {os.geteuid()} has no permission to write {file_path}")


def rename_damaged_files(path: Path) -> None:
    kept_path = path.with_suffix(f".kept-{secrets.token_hex(8)}")
    for suffix, file_path in list_database_files(path).items():
        rename_durably(file_path, Path(f"{kept_path}{suffix}"))


@contextlib.contextmanager
def open_archive(
    node_directory: Path, system_identifier: int, lock_timeout_seconds: float = LOCK_TIMEOUT_SECONDS
) -> Iterator[RowArchive]:
    """Renames a damaged file, so that the next call creates an empty one."""
    path = node_directory / f"archive-{system_identifier}.db"
    archive = RowArchive(path, lock_timeout_seconds)
    try:
        archive.retry_while_locked(archive.open_database)
        with contextlib.closing(archive.database):
            yield archive
    except sqlite3.Error as error:
        with rename_lock:
            if is_file_damaged(path, error) and not archive.is_replaced():
                rename_damaged_files(path)
        raise ArchiveError(f"{path}: {error}") from error
