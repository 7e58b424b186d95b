"""Derives every password and the certificate authority from the secret that all nodes share."""

import hashlib
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

from .node import Node

# The DER encoding of a P-256 private key (RFC 5915) before and after its 32 bytes.
KEY_PREFIX = bytes.fromhex("30310201010420")
KEY_SUFFIX = bytes.fromhex("a00a06082a8648ce3d030107")

VALIDITY_DAYS = 3650


@dataclass(frozen=True)
class Credentials:
    secret: bytes
    authority_path: Path
    certificate_path: Path  # Holds the private key too.


def derive_key(secret: bytes, purpose: str) -> bytes:
    return hashlib.scrypt(secret, salt=f"curlew {purpose}".encode(), n=2**14, r=8, p=1, dklen=32)


def derive_password(secret: bytes, role: str) -> str:
    return derive_key(secret, role).hex()


def create_certificate(common_name: str, *options: str | Path) -> bytes:
    command = ["openssl", "req", "-x509", "-days", str(VALIDITY_DAYS), "-subj"]
    return subprocess.run(
        [*command, f"/CN={common_name}", *options], capture_output=True, check=True
    ).stdout


def create_credentials(node: Node, secret: bytes) -> Credentials:
    """Issues the node's certificate. All nodes derive the same authority, and so trust it."""
    host_type = "IP" if node.address.is_numeric() else "DNS"
    # etcd's HTTP gateway connects to its own server through loopback.
    names = f"{host_type}:{node.address.host},IP:127.0.0.1"
    with tempfile.NamedTemporaryFile(dir=node.directory, buffering=0) as authority_key:
        authority_key.write(KEY_PREFIX + derive_key(secret, "authority") + KEY_SUFFIX)
        authority_path = node.write_private_file(
            "authority.pem", create_certificate("Curlew results", "-key", authority_key.name)
        )
        certificate = create_certificate(
            node.name,
            *("-CA", authority_path, "-CAkey", authority_key.name),
            *("-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc", "-keyout", "-"),
            *("-addext", f"subjectAltName={names}", "-addext", "basicConstraints=CA:FALSE"),
        )
    return Credentials(secret, authority_path, node.write_private_file("node.pem", certificate))
