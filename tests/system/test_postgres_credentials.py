"""The certificates of the replicated store's nodes."""

import subprocess
from pathlib import Path

import pytest
from postgres_cluster.credentials import Credentials, create_credentials
from postgres_cluster.node import Address, Node


def issue_credentials(directory: Path, secret: bytes) -> Credentials:
    directory.mkdir()
    return create_credentials(Node(directory.name, Address("store", 0), {}, directory), secret)


def verify_certificate(subject: Credentials, verifier: Credentials, unix_time: int) -> bool:
    command = ["openssl", "verify", "-attime", str(unix_time), "-verify_hostname", "store"]
    paths = ("-CAfile", verifier.authority_path, subject.certificate_path)
    return subprocess.run([*command, *paths], check=False).returncode == 0


@pytest.mark.parametrize("unix_time", [1, 1_700_000_000, 5_000_000_000])
def test_certificate_is_valid_by_any_clock(tmp_path: Path, unix_time: int) -> None:
    subject = issue_credentials(tmp_path / "store0", b"secret")
    assert verify_certificate(subject, issue_credentials(tmp_path / "store1", b"secret"), unix_time)
    stranger = issue_credentials(tmp_path / "store2", b"another secret")
    assert not verify_certificate(subject, stranger, unix_time)
