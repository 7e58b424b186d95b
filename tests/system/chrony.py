"""Runs an unmodified chronyd on loopback, without control of the system clock."""

import contextlib
import os
import pwd
import re
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import IO

from programs import SOURCE_DIRECTORY, run_program, start_program, wait_until

TOOLS_DIRECTORY = SOURCE_DIRECTORY / "build/tools/usr"

AES_KEY_IDS = [7, 8]
KEY_FILE_TEXT = f"""\
6 MD5 unused
7 AES128 HEX:{bytes(range(16)).hex()}
8 AES256 ASCII:{"k" * 32}
"""


@dataclass
class Chronyd:
    process_id: int
    socket_path: Path

    def query_fields(self, command: str) -> dict[str, str]:
        """Returns the "name : value" lines of a chronyc report, or none if the command fails."""
        result = run_program(TOOLS_DIRECTORY / "bin/chronyc", "-n", "-h", self.socket_path, command)
        return dict(re.findall(r"^(.+?) *: (.*)$", result.stdout, re.MULTILINE))


@contextlib.contextmanager
def start_chronyd(
    *directives: str, warning_log: IO[str] | None = None, env: dict[str, str] | None = None
) -> Iterator[Chronyd]:
    """Yields once chronyd answers commands. It serves no port unless `directives` name one."""
    with tempfile.TemporaryDirectory(prefix="curlew-chronyd-") as directory:
        socket_path = Path(directory) / "command.sock"
        user_name = pwd.getpwuid(os.getuid()).pw_name
        # With directives on the command line, chronyd reads no configuration file.
        with start_program(
            TOOLS_DIRECTORY / "sbin/chronyd",
            *("-x", "-U", "-d", "-L", 1 if warning_log else 2, "-u", user_name),
            *("port 0", "cmdport 0", f"bindcmdaddress {socket_path}", f"pidfile {directory}/pid"),
            *directives,
            stdin=subprocess.DEVNULL,
            stderr=warning_log,
            env=env,
        ) as process:
            chronyd = Chronyd(process.pid, socket_path)
            wait_until(lambda: socket_path.exists() and chronyd.query_fields("tracking"), "chronyd")
            yield chronyd


def read_chronyd_warnings(*directives: str) -> str:
    """Returns the warnings that chronyd logs while it starts."""
    with tempfile.TemporaryFile("a+") as log, start_chronyd(*directives, warning_log=log):
        log.seek(0)
        return log.read()


def build_server_directives(port: int) -> list[str]:
    """Returns the directives that serve the system clock on `port` of 127.0.0.1 and ::1."""
    return [
        f"port {port}",
        *("bindaddress 127.0.0.1", "bindaddress ::1", "allow 127.0.0.0/8", "allow ::1"),
        "local stratum 1",
    ]


def write_feed_settings(
    directory: Path, socket_path: str, options: str = "delay 0.002 stratum 11"
) -> str:
    """Writes the `refclock` line that curlewd checks, and returns the feed's settings."""
    (directory / "chrony.conf").write_text(f"refclock SOCK {socket_path} {options}\n")
    return f'chrony_socket = "{socket_path}"\nchrony_config = "{directory}/chrony.conf"'
