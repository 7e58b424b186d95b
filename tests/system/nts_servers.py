"""Generates certificates, and runs chronyd as an NTS server."""

import contextlib
import datetime
import ipaddress
import socket
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from chrony import Chronyd, build_server_directives, start_chronyd
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from programs import find_free_port, wait_until

PEM = serialization.Encoding.PEM
LOOPBACK_NAMES = ("localhost", "127.0.0.1", "::1")


def _make_name(text: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, text)])


def _make_alternative_name(text: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(text))
    except ValueError:
        return x509.DNSName(text)


class CertificateAuthority:
    """Validity periods are the first and the last day, relative to today."""

    def __init__(self, path: Path, validity_days: tuple[float, float] = (-100, 100)) -> None:
        self.path = path
        self._key = ec.generate_private_key(ec.SECP256R1())
        self._name = _make_name(path.stem)
        constraints = x509.BasicConstraints(ca=True, path_length=None)
        path.write_bytes(self._sign(self._name, self._key, constraints, validity_days))

    def reissue_root(self, validity_days: tuple[float, float]) -> None:
        """Appends another root certificate with the same subject and key."""
        constraints = x509.BasicConstraints(ca=True, path_length=None)
        with self.path.open("ab") as file:
            file.write(self._sign(self._name, self._key, constraints, validity_days))

    def issue_certificate(
        self,
        path: Path,
        names: tuple[str, ...] = LOOPBACK_NAMES,
        validity_days: tuple[float, float] = (-1, 30),
    ) -> list[str]:
        """Writes a certificate and its key, and returns the directives that serve them."""
        key = ec.generate_private_key(ec.SECP256R1())
        extension = x509.SubjectAlternativeName(map(_make_alternative_name, names))
        path.write_bytes(
            self._sign(_make_name("server"), key, extension, validity_days)
            + key.private_bytes(
                PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
            )
        )
        return [f"ntsservercert {path}", f"ntsserverkey {path}", "ntsprocesses 0"]

    def _sign(
        self,
        subject: x509.Name,
        key: ec.EllipticCurvePrivateKey,
        extension: x509.ExtensionType,
        validity_days: tuple[float, float],
    ) -> bytes:
        now = datetime.datetime.now(datetime.UTC)
        start, end = (now + datetime.timedelta(days) for days in validity_days)
        builder = x509.CertificateBuilder(
            self._name, subject, key.public_key(), x509.random_serial_number(), start, end
        )
        certificate = builder.add_extension(extension, True).sign(self._key, hashes.SHA256())
        return bytes(certificate.public_bytes(PEM))


@dataclass
class NtsServer:
    """A chronyd on loopback, which keeps its ports across restarts."""

    directives: list[str]
    port: int = field(default_factory=find_free_port)
    key_port: int = field(default_factory=lambda: find_free_port(socket.SOCK_STREAM))
    stack: contextlib.ExitStack = field(default_factory=contextlib.ExitStack)
    chronyd: Chronyd = field(init=False)

    def restart(self) -> None:
        self.stack.close()
        directives = [*build_server_directives(self.port), f"ntsport {self.key_port}"]
        self.chronyd = self.stack.enter_context(start_chronyd(*directives, *self.directives))

    def get_count(self, name: str) -> int:
        """`name` is a line of `chronyc serverstats`."""
        return int(wait_until(lambda: self.chronyd.query_fields("serverstats"), name)[name])

    def get_handshake_count(self) -> int:
        return self.get_count("NTS-KE connections accepted")

    def format_table(self, host: str = "127.0.0.1") -> str:
        address = f"{host}:{self.port}"
        return f'[[server]]\naddress = "{address}"\nnts = true\nnts_port = {self.key_port}\n'


@contextlib.contextmanager
def start_nts_servers(*directive_lists: list[str]) -> Iterator[list[NtsServer]]:
    with contextlib.ExitStack() as stack:
        servers = []
        for directives in directive_lists:
            servers.append(server := NtsServer(directives))
            stack.enter_context(server.stack)
            server.restart()
        yield servers
