"""Runs curlew-server on a free loopback port."""

import contextlib
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass

from programs import start_program


@dataclass
class CurlewServer:
    process: subprocess.Popen[str]
    port: int


@contextlib.contextmanager
def start_curlew_server(*arguments: object, host: str = "127.0.0.1") -> Iterator[CurlewServer]:
    """Yields once the server has bound its port on `host`."""
    with start_program(
        "curlew-server",
        *("--listen", f"{host}:0", *arguments),
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    ) as process:
        assert process.stdout is not None
        line = process.stdout.readline()
        assert line.startswith("listening on"), process.communicate()[1]
        yield CurlewServer(process, int(line.rpartition(":")[2]))
