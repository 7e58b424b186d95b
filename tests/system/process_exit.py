"""Waits for a process that may hang."""

import contextlib
import subprocess

from programs import Process


def wait_for_exit(process: Process, timeout: float) -> int | None:
    """Returns the exit code, or None if `process` still runs after `timeout` seconds."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(timeout)
    return process.returncode
