"""Runs commands with private mounts."""

import shlex
from pathlib import Path

import pytest
from programs import run_program

requires_mount_namespace = pytest.mark.skipif(
    run_program("/usr/bin/unshare", "--mount", "true").returncode != 0,
    reason="this user may not create a mount namespace",
)


def wrap_in_mounts(mounts: dict[Path, Path], command: list[str]) -> list[str]:
    """Returns a command with a private read-only mount of each key of `mounts` on its value."""
    steps = [
        shlex.join(["mount", "--bind", "-o", "ro", str(source), str(target)])
        for source, target in mounts.items()
    ]
    return [
        "/usr/bin/unshare",
        "--mount",
        "sh",
        "-ec",
        "; ".join([*steps, 'exec "$@"']),
        "sh",
        *command,
    ]
