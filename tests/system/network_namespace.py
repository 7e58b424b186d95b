"""Runs a test's function as a process in a new network namespace."""

import os
import sys
from collections.abc import Callable
from pathlib import Path

import pytest
from programs import run_program


def run_in_network_namespace(
    check: Callable[[Path], None], directory: Path, requirement: str, *unshare_options: str
) -> None:
    """Skips the test if the shell script `requirement` fails in such a namespace."""
    unshare = ("/usr/bin/unshare", *unshare_options, "--net")
    environment = os.environ | {
        "PATH": f"{os.environ['PATH']}:/usr/sbin",
        "PYTHONPATH": ":".join(sys.path),
    }
    if (probe := run_program(*unshare, "sh", "-ec", requirement, env=environment)).returncode != 0:
        pytest.skip(f"the network namespace cannot be set up: {probe.stderr}")
    code = (
        f"import pathlib, sys; from {check.__module__} import {check.__name__} as check; "
        "check(pathlib.Path(sys.argv[1]))"
    )
    result = run_program(*unshare, sys.executable, "-B", "-c", code, directory, env=environment)
    print(result.stdout)
    assert result.returncode == 0, result.stderr
