"""Overlapping faults with roles and a timing that a random episode rarely gives them."""

from collections.abc import Callable
from pathlib import Path

import pytest
from postgres_faults import FaultInjector, check_faults_lose_no_batch


@pytest.mark.parametrize(
    "inject_faults",
    [FaultInjector.run_stale_quorum_episode, FaultInjector.run_interrupted_rejoin_episode],
)
def test_faults_by_role_lose_no_batch(
    tmp_path: Path, inject_faults: Callable[[FaultInjector], None]
) -> None:
    check_faults_lose_no_batch(tmp_path, inject_faults)
