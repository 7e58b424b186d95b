"""Keeps the batches that a copy of the primary lacks, and commits them again.

No checksum detects a wrong commit status, a zeroed page or a truncated table on the primary.
Batches are never changed or deleted, so the union of two disks is correct. It may include
batches that were not acknowledged. Schema versions are kept in the same way, and a damaged index
is rebuilt. This module runs inside Patroni.
"""

import json
import logging
import os
import secrets
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, TypeVar

from patroni import psycopg

from .data_directory import SCRATCH_SUFFIX, UNCOMPARED_FILE_NAME, has_data, rename_durably
from .index_check import list_tables_with_damaged_index
from .node import ClusterError, synchronize_directory
from .private_server import connect_database, open_directory, run_query

# It doubles each time that it expires.
REPLAY_TIMEOUT_SECONDS = 60
RETRY_INTERVAL_SECONDS = 10
CONNECTION_TIMEOUTS = {"connect_timeout": 10, "keepalives_idle": 10, "keepalives_interval": 2}
TABLE = "public.curlew_batches"
SCHEMA_TABLE = "public.curlew_schema"
COMPARED_COLUMNS = {TABLE: "run_id, shard, sequence, md5(payload)", SCHEMA_TABLE: "version"}
KEY_COLUMNS = {TABLE: "run_id, shard, sequence", SCHEMA_TABLE: "version"}
DATA_CORRUPTED_CODE = "XX001"
UNIQUE_VIOLATION_CODE = "23505"
LOCK_TIMEOUT_CODE = "55P03"
READ_ERRORS = (ClusterError, OSError, psycopg.Error)
# A transaction that has read a table keeps a lock on its indexes, which blocks REINDEX.
TERMINATE_LONG_READERS = """
    SELECT pg_terminate_backend(pid)
    FROM pg_stat_activity JOIN pg_locks USING (pid) JOIN pg_index ON indexrelid = relation
    WHERE indrelid = %s::regclass AND datname = current_database() AND granted
    AND mode = 'AccessShareLock' AND backend_xid IS NULL AND now() - xact_start > '10 s'
"""
# Keeps the oldest of equal rows, which every snapshot sees. It fails if rows of one key differ.
# Two versions of a row can share a TOAST value, which DELETE removes and heap_force_kill does not.
MERGE_DUPLICATES_AND_REINDEX = """
    SET LOCAL enable_indexscan = off; SET LOCAL enable_indexonlyscan = off;
    SET LOCAL enable_bitmapscan = off;
    LOCK TABLE {table} IN EXCLUSIVE MODE;
    CREATE OR REPLACE FUNCTION pg_temp.heap_force_kill(regclass, tid[]) RETURNS void
        AS 'pg_surgery' LANGUAGE C STRICT;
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

Result = TypeVar("Result")

logger = logging.getLogger(__name__)


class DamagedCopyError(Exception):
    """The primary's disk or this node's has damaged the copy."""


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


def list_tables(connection: Any) -> list[str]:
    statement = "SELECT to_regclass(%s)"
    return [table for table in COMPARED_COLUMNS if run_query(connection, statement, table)[0][0]]


def list_batches(connection: Any) -> dict[tuple[Any, ...], str]:
    """Returns the tuple identifier of each row by its table and contents. It uses no index."""
    return {
        (table, *row[1:]): row[0]
        for table in list_tables(connection)
        for row in run_query(connection, f"SELECT ctid, {COMPARED_COLUMNS[table]} FROM {table}")
    }


def rebuild_indexes(connection: Any, table: str) -> None:
    try:
        run_query(connection, f"REINDEX TABLE {table}")
    except psycopg.Error as error:
        if error.pgcode != UNIQUE_VIOLATION_CODE:
            raise
        # A repeated commit inserts a second row if the index lacks the first.
        statement = MERGE_DUPLICATES_AND_REINDEX.format(table=table, key=KEY_COLUMNS[table])
        run_query(connection, statement)


def insert_rows(connection: Any, rows: Iterable[str]) -> None:
    for row in rows:
        table = SCHEMA_TABLE if "version" in json.loads(row) else TABLE
        run_query(
            connection,
            f"INSERT INTO {table} SELECT * FROM json_populate_record(NULL::{table}, %s)"
            " ON CONFLICT DO NOTHING",
            row,
        )


def deliver_file(login: dict[str, Any], path: Path) -> None:
    """Deletes `path` once the primary and its synchronous standby have its batches."""
    with connect_database(login) as connection, path.open(encoding="utf-8") as file:
        # The index may still point to a lost row. No lock is held during a wait for the standby.
        run_query(connection, "SET synchronous_commit = local; SET lock_timeout = '2s'")
        try:
            for table in list_tables(connection):
                run_query(connection, TERMINATE_LONG_READERS, table)
                rebuild_indexes(connection, table)
        except psycopg.Error as error:
            if error.pgcode != LOCK_TIMEOUT_CODE:
                insert_rows(connection, file)  # The file stays, because the index may hide a loss.
            raise
        insert_rows(connection, file)
        run_query(connection, "SET synchronous_commit = on")
        run_query(connection, "SELECT pg_logical_emit_message(true, '', '')")
        if connection.notices:  # A cancelled wait for the standby is only a warning.
            raise ClusterError("".join(connection.notices))
    path.unlink(missing_ok=True)


class BatchRescue:
    def __init__(self, postgresql: Any) -> None:
        self.postgresql = postgresql
        self.data_directory = Path(postgresql.data_dir)
        self.timeout_seconds = REPLAY_TIMEOUT_SECONDS
        self.has_failed_comparison = False
        self.delivery_threads: dict[str, threading.Thread] = {}

    def save_missing_batches(self, copy_directory: Path) -> bool:
        """Returns whether the copy may replace the data directory. PostgreSQL must be stopped.

        Raises DamagedCopyError only for damage that PostgreSQL has identified as such.
        """
        try:
            identifier, copied_batches, damaged_tables = read_directory(
                self.postgresql,
                copy_directory,
                self.timeout_seconds,
                lambda copy: (
                    read_identifier(copy),
                    list_batches(copy),
                    list_tables_with_damaged_index(copy, list(COMPARED_COLUMNS)),
                ),
            )
            self.verify_checksums(copy_directory)
            if catalogs := damaged_tables - COMPARED_COLUMNS.keys():
                raise ClusterError(f"an index of {', '.join(sorted(catalogs))} is damaged")
        except READ_ERRORS as error:
            self.report_error("Keeping this node's data, because the copy is unreadable", error)
            if getattr(error, "pgcode", None) == DATA_CORRUPTED_CODE:
                raise DamagedCopyError(error) from error
            return False
        if damaged_tables:
            self.write_rows(identifier, [])  # Each delivery rebuilds the indexes.
        if not any(self.data_directory.glob("*")):
            return True
        marker_path = self.data_directory / UNCOMPARED_FILE_NAME
        is_retry, self.has_failed_comparison = self.has_failed_comparison, False
        try:
            rows = self.read_missing_rows(identifier, copied_batches)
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
        if rows:
            self.write_rows(identifier, rows)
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

    def read_missing_rows(
        self, identifier: int, copied_batches: dict[tuple[Any, ...], str]
    ) -> list[str]:
        statement = "SELECT to_json(batch)::text FROM {} batch WHERE ctid = %s"

        def read_rows(own: Any) -> list[str]:
            if read_identifier(own) != identifier:
                raise ClusterError("it has the data of another cluster")
            return [
                run_query(own, statement.format(batch[0]), tuple_id)[0][0]
                for batch, tuple_id in list_batches(own).items()
                if batch not in copied_batches
            ]

        return read_directory(self.postgresql, self.data_directory, self.timeout_seconds, read_rows)

    def write_rows(self, identifier: int, rows: list[str]) -> None:
        temporary_path = self.data_directory.with_name("rescued.new")
        with temporary_path.open("w", encoding="utf-8") as file:
            file.writelines(f"{row}\n" for row in rows)
            file.flush()
            os.fsync(file.fileno())
        path = temporary_path.with_name(f"rescued-{identifier}-{secrets.token_hex(8)}.jsonl")
        rename_durably(temporary_path, path)
        logger.warning("Saved %d batches that the primary lacks to %s", len(rows), path)

    def start_delivery(self, cluster: Any) -> None:
        """Call it in each cycle. A delivery to a paused primary does not block one to the next."""
        paths = list(self.data_directory.parent.glob(f"rescued-{cluster.initialize}-*.jsonl"))
        leader = cluster.leader
        if not (paths and leader and leader.conn_url):
            return
        thread = self.delivery_threads.get(leader.name)
        if not thread or not thread.is_alive():
            login = leader.conn_kwargs(self.postgresql.config.superuser) | CONNECTION_TIMEOUTS
            thread = threading.Thread(target=self.deliver_files, args=(login, paths), daemon=True)
            self.delivery_threads[leader.name] = thread
            thread.start()

    def deliver_files(self, login: dict[str, Any], paths: list[Path]) -> None:
        for path in paths:
            try:
                deliver_file(login, path)
            except (*READ_ERRORS, ValueError) as error:
                logger.error("Cannot commit the batches of %s yet: %s", path, error)
                if getattr(error, "pgcode", None) != LOCK_TIMEOUT_CODE:
                    time.sleep(RETRY_INTERVAL_SECONDS)
