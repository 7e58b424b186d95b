"""Reads a data directory through a temporary standby that no other node can reach."""

import contextlib
import secrets
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from patroni import psycopg

from .data_directory import read_term
from .node import CLUSTER_NAME, DURABILITY_SETTINGS, ClusterError

POLL_INTERVAL_SECONDS = 0.05
# A standby without a primary waits for this event once it has replayed its whole log.
SELECT_END_OF_REPLAY = (
    "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'RecoveryRetrieveRetryInterval'"
)


def connect_database(login: dict[str, Any]) -> contextlib.closing[Any]:
    """Connects to the result database, in autocommit mode and with no statement timeout."""
    return contextlib.closing(psycopg.connect(**login | {"dbname": CLUSTER_NAME, "options": ""}))


def run_query(connection: Any, statement: str, *parameters: object) -> list[tuple[Any, ...]]:
    with connection.cursor() as cursor:
        cursor.execute(statement, parameters or None)
        return list(cursor) if cursor.description else []


@contextlib.contextmanager
def open_directory(postgresql: Any, directory: Path, timeout_seconds: float) -> Iterator[Any]:
    """Yields a connection. No server may run in `directory`, whose log and term stay unchanged."""
    deadline = time.monotonic() + timeout_seconds
    (directory / "standby.signal").touch()
    (directory / "postmaster.pid").unlink(missing_ok=True)  # Its PID may have been reused.
    login = {
        "host": f"@{CLUSTER_NAME}-{secrets.token_hex()}",  # An abstract Unix socket.
        "port": 5432,
        "user": postgresql.config.superuser["username"],
        "password": postgresql.config.superuser["password"],
    }
    hba_path = directory.with_name("private_hba.conf")
    hba_path.write_text("local all all scram-sha-256\n")
    settings = {
        "listen_addresses": "",
        "unix_socket_directories": login["host"],
        "port": login["port"],
        "ssl": "off",
        "hba_file": hba_path,
        "ident_file": "/dev/null",
        "hot_standby": "on",
        "primary_conninfo": "",
        "recovery_target_timeline": read_term(directory)[1],
        **DURABILITY_SETTINGS,
    }
    server = subprocess.Popen(
        [
            *("setpriv", "--pdeathsig=QUIT", postgresql.pgcommand("postgres"), "-D", directory),
            *(f"--{name}={value}" for name, value in settings.items()),
        ]
    )

    def wait_for_next_poll() -> None:
        if server.poll() is not None:
            raise ClusterError(f"PostgreSQL exited with status {server.returncode}")
        if time.monotonic() > deadline:
            raise TimeoutError(f"the replay did not end in {timeout_seconds} s")
        time.sleep(POLL_INTERVAL_SECONDS)

    try:
        address = (f"--{name}={login[name]}" for name in ("host", "port"))
        command = [postgresql.pgcommand("pg_isready"), "--quiet", *address]
        while subprocess.call(command) != 0:
            wait_for_next_poll()
        with connect_database(login) as connection:
            while not run_query(connection, SELECT_END_OF_REPLAY):
                wait_for_next_poll()
            yield connection
        server.send_signal(signal.SIGINT)  # pg_checksums requires an orderly shutdown.
        server.wait()
    finally:
        server.send_signal(signal.SIGQUIT)
        server.wait()
