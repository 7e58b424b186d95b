"""Keeps PostgreSQL's configuration complete and current after a failed write by Patroni.

A reload of a truncated postgresql.conf would clear synchronous_standby_names, and so acknowledge
commits without a standby. This module runs inside Patroni.
"""

import logging
import os
import tempfile
from pathlib import Path
from typing import Any

from patroni.postgresql import config

# pg_basebackup omits the files with this prefix.
TEMPORARY_FILE_PREFIX = "pgsql_tmp"

logger = logging.getLogger(__name__)


class AtomicConfigWriter(config.ConfigWriter):
    """It needs no fsync, because Patroni writes the files again before each start."""

    def __enter__(self) -> "AtomicConfigWriter":
        descriptor, name = tempfile.mkstemp(
            prefix=TEMPORARY_FILE_PREFIX, dir=Path(self._filename).parent
        )
        self.temporary_path = Path(name)
        self._fd = os.fdopen(descriptor, "w")
        self.writeline("# Patroni overwrites this file.")
        return self

    def __exit__(self, error_type: object, *_details: object) -> None:
        try:
            self._fd.close()
            if error_type is None:
                self.temporary_path.replace(self._filename)
        finally:
            self.temporary_path.unlink(missing_ok=True)


class ConfigurationRetry:
    """Patroni caches a setting before it writes postgresql.conf, and so repeats no failed write."""

    def __init__(self, postgresql: Any) -> None:
        self.postgresql = postgresql
        self.is_pending = False
        write_file = postgresql.config.write_postgresql_conf

        def write_and_record_failure(*arguments: object) -> None:
            try:
                write_file(*arguments)
            except OSError:
                self.is_pending = True
                raise

        postgresql.config.write_postgresql_conf = write_and_record_failure

    def repeat_failed_write(self) -> None:
        if self.is_pending and self.postgresql.state == "running":
            try:
                self.postgresql.config.write_postgresql_conf()
                self.is_pending = not self.postgresql.reload()
            except OSError as error:
                logger.error("Cannot write postgresql.conf yet: %s", error)
