"""Moves the row messages of a node's own log to its archive. It runs inside Patroni.

PostgreSQL keeps each segment until this module marks it as archived. No replay is needed.
"""

import logging
import re
import subprocess
import threading
from pathlib import Path
from typing import Any

from .data_directory import SEGMENT_PATTERN, commit_replacement, parse_lsn, read_term
from .log_position import (
    END_OF_LOG_PATTERN,
    LSN_PATTERN,
    link_segments,
    parse_segment_start,
    read_timeline_starts,
    select_segments,
)
from .node import ClusterError, synchronize_directory
from .row_archive import RowArchive, open_archive
from .row_logging import MESSAGE_PREFIX

RECORD_PATTERN = re.compile(rf"rmgr: (\w+) .*? tx: +(\d+), lsn: ({LSN_PATTERN}), .*? desc: (.*)")
MESSAGE_PATTERN = re.compile(
    rf'MESSAGE transactional, prefix "{MESSAGE_PREFIX}"; payload \(\d+ bytes\): ([0-9A-F ]*)'
)

logger = logging.getLogger(__name__)


def apply_record(archive: RowArchive, manager: str, transaction_id: int, description: str) -> None:
    if manager == "LogicalMessage" and (message := MESSAGE_PATTERN.fullmatch(description)):
        archive.add_row(bytes.fromhex(message[1]), transaction_id)
    elif manager == "Transaction" and description.startswith(("COMMIT ", "ABORT ")):
        children = re.search(r"; subxacts:([ \d]+)", description)
        for ended_id in (transaction_id, *map(int, children[1].split() if children else ())):
            if description.startswith("COMMIT"):
                archive.commit_transaction(ended_id)
            else:
                archive.abort_transaction(ended_id)


class LogReader:
    def __init__(self, postgresql: Any) -> None:
        self.postgresql = postgresql
        self.data_directory = Path(postgresql.data_dir)
        self.lock = threading.Lock()
        self.term: list[int] = []
        self.start_lsn = 0

    def replace_data_directory(self, copy_directory: Path) -> None:
        """Commits the replacement while no read is in progress."""
        status_directory = copy_directory / "pg_wal" / "archive_status"
        for path in status_directory.glob("*.done"):  # pg_basebackup has created them.
            path.rename(path.with_suffix(".ready"))
        synchronize_directory(status_directory)
        with self.lock:
            self.start_lsn = 0
            commit_replacement(self.data_directory)

    def archive_new_rows(self) -> None:
        with self.lock:
            control_data = self.postgresql.controldata()
            if not control_data:
                raise ClusterError(f"the control file of {self.data_directory} is unreadable")
            identifier = int(control_data["Database system identifier"])
            with open_archive(self.data_directory.parent, identifier) as archive:
                self.read_log(
                    archive,
                    int(control_data["Bytes per WAL segment"]),
                    parse_lsn(control_data["Latest checkpoint location"]),
                )

    def read_log(self, archive: RowArchive, segment_size: int, checkpoint_lsn: int) -> None:
        log_directory = self.data_directory / "pg_wal"
        status_directory = log_directory / "archive_status"
        term = read_term(self.data_directory)
        if term != self.term:
            self.term, self.start_lsn = term, 0
        timeline_starts = read_timeline_starts(log_directory, term[1])
        segments = {
            name: path
            for name, path in select_segments(log_directory, timeline_starts, segment_size).items()
            if not (status_directory / f"{path.name}.done").exists()
        }
        unread_starts = [parse_segment_start(path, segment_size) for path in segments.values()]
        start_lsn = max(self.start_lsn, min(unread_starts, default=checkpoint_lsn))
        with link_segments(self.data_directory.parent, segments) as directory:
            # The log is known to reach its checkpoint, so an earlier end is a damaged record.
            while (lsn := self.read_records(archive, directory, start_lsn)) < checkpoint_lsn:
                logger.warning("Skipping an unreadable part of the log after LSN %X", lsn)
                start_lsn = min(start for start in (*unread_starts, checkpoint_lsn) if start > lsn)
        archive.save_changes()
        if read_term(self.data_directory) != term:  # A promotion renames the last segment.
            return
        self.start_lsn = lsn
        for path in status_directory.glob(f"{SEGMENT_PATTERN}*.ready"):
            if parse_segment_start(path, segment_size) + segment_size <= lsn:
                path.rename(path.with_suffix(".done"))
        for path in segments.values():  # The last segment of a copy can lack a status file.
            if parse_segment_start(path, segment_size) + segment_size <= lsn:
                (status_directory / f"{path.name}.done").touch()

    def read_records(self, archive: RowArchive, directory: Path, start_lsn: int) -> int:
        """Returns the LSN of the last valid record, or `start_lsn` if there is none."""
        command = [
            self.postgresql.pgcommand("pg_waldump"),
            f"--path={directory}",
            "--start={:X}/{:X}".format(*divmod(start_lsn, 1 << 32)),
        ]
        lsn = start_lsn
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, errors="replace"
        ) as process:
            for record in filter(None, map(RECORD_PATTERN.match, process.stdout or ())):
                apply_record(archive, record[1], int(record[2]), record[4])
                lsn = parse_lsn(record[3])
            message = "".join(process.stderr or ())
        if process.returncode != 0 and not re.search(END_OF_LOG_PATTERN, message):
            raise ClusterError(f"pg_waldump ended with status {process.returncode}: {message}")
        return lsn
