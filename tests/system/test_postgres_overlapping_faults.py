"""Random overlapping faults of the replicated store. postgres_faults.py describes longer runs."""

from pathlib import Path

from postgres_faults import FaultInjector, check_faults_lose_no_batch


def test_overlapping_faults_lose_no_batch(tmp_path: Path) -> None:
    check_faults_lose_no_batch(tmp_path, FaultInjector.run_random_episodes)
