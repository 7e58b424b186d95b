"""Lets three stopped nodes agree, without etcd, on a new generation and on its first primary.

A node cannot tell that its own disk is old, and any two nodes may be an old disk and one that was
down. Only all three together are certain to include a log with every acknowledged commit.
"""

import contextlib
import dataclasses
import hashlib
import http.client
import http.server
import json
import secrets
import ssl
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from http import HTTPStatus

from .credentials import Credentials
from .data_directory import (
    BOOTSTRAP_FILE_NAME,
    DAMAGE_FILE_NAME,
    UNREADABLE_FILE_NAME,
    has_data,
    is_unreadable,
    read_generation,
)
from .log_position import read_control_data, read_log_position, read_optional_text
from .node import ETCD_CLIENT, PATRONI, Node

# A node serves its offer on Patroni's port. A running Patroni answers this path with an empty body.
OFFER_PATH = "/liveness"
REQUEST_TIMEOUT_SECONDS = 2
SHUTDOWN_POLL_SECONDS = 0.05
ADVICE = 'keep every directory, and see "Failures" in bench/docs/results.md'


@dataclass
class Offer:
    """Describes a node's disk while its PostgreSQL is stopped."""

    nonce: str
    position: list[int]
    generation: int
    is_disk_lost: bool
    # PostgreSQL's identifier of the database cluster. Positions compare only within one.
    system_identifier: str = ""
    # The token of the etcd cluster that the node has entered. It enters one at most with a nonce.
    token: str = ""


@dataclass(frozen=True)
class Founding:
    token: str
    generation: int
    primary_name: str


def create_offer(node: Node) -> Offer:
    control_data = read_control_data(node)
    is_damaged = (node.data_directory / DAMAGE_FILE_NAME).exists()
    name = read_optional_text(node.data_directory / UNREADABLE_FILE_NAME)
    if name and is_unreadable(node.data_directory / name):
        node.log_message(
            f"no node can copy this one while {node.data_directory / name} is unreadable"
        )
        is_damaged = True
    position = [] if is_damaged else read_log_position(node, control_data)
    if has_data(node.data_directory):
        if not position:
            node.log_message(f"{node.data_directory} is damaged, and counts as a lost disk")
        (node.directory / BOOTSTRAP_FILE_NAME).unlink(missing_ok=True)
    return Offer(
        nonce=secrets.token_hex(),
        position=position,
        generation=max(map(read_generation, (node.directory, node.data_directory))),
        is_disk_lost=not position and not (node.directory / BOOTSTRAP_FILE_NAME).exists(),
        system_identifier=control_data.get("Database system identifier", ""),
    )


def plan_founding(offers: dict[str, Offer]) -> Founding | str:
    """Returns the same plan on each node, or what to wait for. `offers` has all three nodes."""
    names = sorted(offers)
    identifiers = [offer.system_identifier for offer in offers.values() if offer.system_identifier]
    # With one faulty disk at most, an identifier that two disks have is the cluster's own.
    foreign_names = [
        name
        for name in names
        if len(set(identifiers)) > 1 and identifiers.count(offers[name].system_identifier) == 1
    ]
    if len(foreign_names) > 1:
        return f"the disks of {' and '.join(foreign_names)} to belong to one cluster; {ADVICE}"
    lost_names = [name for name in names if offers[name].is_disk_lost or name in foreign_names]
    if len(lost_names) > 1:
        return (
            f"the disks of {' and '.join(lost_names)}, which have no usable data; a first start"
            f" needs --bootstrap; otherwise {ADVICE}"
        )
    if identifiers and not any(offer.position for offer in offers.values()):
        return f"a disk with intact data; {ADVICE}"
    token = hashlib.sha256("".join(offers[name].nonce for name in names).encode()).hexdigest()
    if any(offer.token not in ("", token) for offer in offers.values()):
        return "another node's attempt to enter the cluster to end"
    return Founding(
        token=token,
        generation=1 + max(offer.generation for offer in offers.values()),
        primary_name=max(
            (name for name in names if name not in lost_names),
            key=lambda name: offers[name].position,
        ),
    )


def create_tls_context(credentials: Credentials, purpose: ssl.Purpose) -> ssl.SSLContext:
    context = ssl.create_default_context(purpose, cafile=credentials.authority_path)
    context.load_cert_chain(credentials.certificate_path)
    context.verify_mode = ssl.CERT_REQUIRED
    return context


def fetch_body(credentials: Credentials, endpoint: str, path: str) -> bytes | None:
    """Returns None if `endpoint` does not answer."""
    context = create_tls_context(credentials, ssl.Purpose.SERVER_AUTH)
    connection = http.client.HTTPSConnection(
        endpoint, timeout=REQUEST_TIMEOUT_SECONDS, context=context
    )
    with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
        connection.request("GET", path)
        return connection.getresponse().read()
    return None


def have_all_members_entered(node: Node, credentials: Credentials) -> bool:
    """etcd reports cluster version 3.0, which Patroni cannot use, until it has reached them all."""
    body = fetch_body(credentials, node.address.format_endpoint(ETCD_CLIENT), "/version")
    versions = json.loads(body or "{}")
    return versions.get("etcdcluster") not in (None, "not_decided", "3.0.0")


def fetch_peer_offers(node: Node, credentials: Credentials) -> dict[str, Offer | None]:
    """Omits a peer that does not answer, and has None for one that runs Patroni."""
    offers: dict[str, Offer | None] = {}
    for name, address in node.get_peers().items():
        body = fetch_body(credentials, address.format_endpoint(PATRONI), OFFER_PATH)
        if body is not None:
            with contextlib.suppress(ValueError):
                offers[name] = Offer(**json.loads(body)) if body else None
    return offers


@contextlib.contextmanager
def serve_offer(node: Node, credentials: Credentials, offer: Offer) -> Iterator[None]:
    class OfferHandler(http.server.BaseHTTPRequestHandler):
        timeout = REQUEST_TIMEOUT_SECONDS

        def handle(self) -> None:
            with contextlib.suppress(OSError):  # Includes a client without a certificate.
                super().handle()

        def do_GET(self) -> None:  # noqa: N802
            body = json.dumps(dataclasses.asdict(offer)).encode()
            # Patroni's health checks must not find a usable node.
            self.send_response(HTTPStatus.SERVICE_UNAVAILABLE)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_arguments: object) -> None:
            pass

    address = node.address.get_listen_address()
    context = create_tls_context(credentials, ssl.Purpose.CLIENT_AUTH)
    with http.server.ThreadingHTTPServer(
        (address.host, address.port + PATRONI), OfferHandler
    ) as server:
        server.socket = context.wrap_socket(
            server.socket, server_side=True, do_handshake_on_connect=False
        )
        threading.Thread(target=server.serve_forever, args=(SHUTDOWN_POLL_SECONDS,)).start()
        try:
            yield
        finally:
            server.shutdown()
