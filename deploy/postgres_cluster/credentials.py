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

# Fixed dates make a certificate valid whatever the clocks of its issuer and its verifier show.
SIGNING_CONFIGURATION = """
default_startdate = 19700101000000Z
default_enddate = 99991231235959Z
default_md = sha256
database = index
new_certs_dir = .
serial = serial
rand_serial = yes
copy_extensions = copy
policy = subject_policy
x509_extensions = key_identifiers
[subject_policy]
commonName = supplied
[key_identifiers]
subjectKeyIdentifier = hash
authorityKeyIdentifier = keyid
"""


@dataclass(frozen=True)
class Credentials:
    secret: bytes
    authority_path: Path
    certificate_path: Path  # Holds the private key too.


def derive_key(secret: bytes, purpose: str) -> bytes:
    return hashlib.scrypt(secret, salt=f"curlew {purpose}".encode(), n=2**14, r=8, p=1, dklen=32)


def derive_password(secret: bytes, role: str) -> str:
    return derive_key(secret, role).hex()


def create_certificate(directory: Path, name: str, key_name: str, *extensions: str) -> bytes:
    """Signs with "authority.key" in `directory`, which also has the subject's key `key_name`."""
    options = [word for extension in extensions for word in ("-addext", extension)]
    subject = ("-key", key_name, "-subj", f"/CN={name}")
    run_openssl(directory, "req", "-new", *subject, *options, "-out", "request")
    issuer = ["-selfsign"] if key_name == "authority.key" else ["-cert", "authority.pem"]
    return run_openssl(
        directory,
        *("ca", "-batch", "-notext", "-config", "configuration", "-name", "default"),
        *("-keyfile", "authority.key", *issuer, "-in", "request"),
    )


def run_openssl(directory: Path, *arguments: str) -> bytes:
    command = ["openssl", *arguments]
    return subprocess.run(command, cwd=directory, capture_output=True, check=True).stdout


def create_credentials(node: Node, secret: bytes) -> Credentials:
    """Issues the node's certificate. All nodes derive the same authority, and so trust it."""
    host_type = "IP" if node.address.is_numeric() else "DNS"
    # etcd's HTTP gateway connects to its own server through loopback.
    names = f"{host_type}:{node.address.host},IP:127.0.0.1"
    with tempfile.TemporaryDirectory(dir=node.directory) as directory_name:
        directory = Path(directory_name)
        (directory / "configuration").write_text(SIGNING_CONFIGURATION)
        (directory / "index").touch()
        authority_key = KEY_PREFIX + derive_key(secret, "authority") + KEY_SUFFIX
        (directory / "authority.key").write_bytes(authority_key)
        authority = create_certificate(
            directory, "Curlew results", "authority.key", "basicConstraints=critical,CA:TRUE"
        )
        (directory / "authority.pem").write_bytes(authority)
        key = run_openssl(
            directory, "genpkey", "-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256"
        )
        (directory / "node.key").write_bytes(key)
        certificate = key + create_certificate(
            directory, node.name, "node.key", f"subjectAltName={names}", "basicConstraints=CA:FALSE"
        )
    authority_path = node.write_private_file("authority.pem", authority)
    return Credentials(secret, authority_path, node.write_private_file("node.pem", certificate))
