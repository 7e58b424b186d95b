"""Runs a node's etcd member, and replaces it when its disk is empty or out of date."""

import base64
import contextlib
import json
import shutil
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from .credentials import Credentials
from .node import ETCD_CLIENT, ETCD_PEER, Address, ClusterError, Node

RETRY_INTERVAL_SECONDS = 0.5


@dataclass(frozen=True)
class Entry:
    """An absent key has an empty value and revision 0."""

    value: str
    revision: int


@dataclass
class EtcdMember:
    node: Node
    credentials: Credentials

    def send_request(self, addresses: list[Address], *arguments: str, input_text: str = "") -> Any:
        """Returns etcdctl's JSON output, or None if the request failed."""
        result = self.node.run_tool(
            "usr/bin/etcdctl",
            "--endpoints=" + ",".join(address.format_url(ETCD_CLIENT) for address in addresses),
            f"--cacert={self.credentials.authority_path}",
            f"--cert={self.credentials.certificate_path}",
            f"--key={self.credentials.certificate_path}",
            *("--command-timeout=2s", "--write-out=json", *arguments),
            input_text=input_text,
        )
        return json.loads(result.stdout) if result.returncode == 0 else None

    def send_peer_request(self, *arguments: str) -> Any:
        peers = [address for address in self.node.cluster.values() if address != self.node.address]
        return self.send_request(peers, *arguments)

    def read_entry(self, addresses: list[Address], key: str) -> Entry | None:
        """Returns None unless the answering member is in a quorum."""
        reply = self.send_request(addresses, "get", key)
        if reply is None:
            return None
        entry = reply.get("kvs", [{"mod_revision": 0}])[0]
        return Entry(base64.b64decode(entry.get("value", "")).decode(), entry["mod_revision"])

    def read_key(self, addresses: list[Address], key: str) -> str | None:
        entry = self.read_entry(addresses, key)
        return entry.value if entry else None

    @contextlib.contextmanager
    def join_cluster(self, may_bootstrap: bool) -> Iterator[subprocess.Popen[bytes]]:
        """Yields the etcd process once it has caught up with a quorum."""
        # A second start would take its etcd's failure for lost data, and evict the running member.
        self.node.check_ports_are_free(ETCD_CLIENT, ETCD_PEER)
        if has_etcd_data(self.node) or (may_bootstrap and not self.has_joined_before()):
            with self.start_process("new") as process:
                if self.wait_for_quorum(process):
                    yield process
                    return
        # etcd exits when its log is shorter than the leader has recorded. A member that has lost
        # log entries and votes may only return under a new identity.
        self.node.log_message("etcd has no usable data; waiting to rejoin through the other nodes")
        while not self.replace_member():
            time.sleep(RETRY_INTERVAL_SECONDS)
        shutil.rmtree(self.node.directory / "etcd", ignore_errors=True)
        with self.start_process("existing") as process:
            if not self.wait_for_quorum(process):
                raise ClusterError(f"etcd exited; see {self.node.directory / 'etcd.log'}")
            yield process

    def find_own_member(self, member_list: Any) -> Any:
        peer_url = self.node.address.format_url(ETCD_PEER)
        members = member_list["members"] if member_list else []
        return next((member for member in members if peer_url in member["peerURLs"]), None)

    def has_joined_before(self) -> bool:
        """A founding member that never ran is listed with a name and without client URLs."""
        member_list = self.send_peer_request("member", "list")
        member = self.find_own_member(member_list) or {}
        return member_list is not None and ("clientURLs" in member or "name" not in member)

    def replace_member(self) -> bool:
        """Takes one step, and returns whether the cluster now expects this node as a new member."""
        # Without a quorum among the other nodes, a change of members could not be completed.
        if self.send_peer_request("endpoint", "health") is None:
            return False
        member = self.find_own_member(self.send_peer_request("member", "list"))
        if member is None:
            peer_url = self.node.address.format_url(ETCD_PEER)
            self.send_peer_request("member", "add", self.node.name, f"--peer-urls={peer_url}")
        elif "name" in member:
            self.send_peer_request("member", "remove", f"{member['ID']:x}")
        return member is not None and "name" not in member

    def wait_for_quorum(self, process: subprocess.Popen[bytes]) -> bool:
        while process.poll() is None and self.read_key([self.node.address], "/") is None:
            time.sleep(RETRY_INTERVAL_SECONDS)
        return process.poll() is None

    def start_process(
        self, cluster_state: str
    ) -> contextlib.AbstractContextManager[subprocess.Popen[bytes]]:
        address = self.node.address
        options: dict[str, object] = {
            "name": self.node.name,
            "data-dir": self.node.directory / "etcd",
            "listen-client-urls": address.get_listen_address().format_url(ETCD_CLIENT),
            "listen-peer-urls": address.get_listen_address().format_url(ETCD_PEER),
            "advertise-client-urls": address.format_url(ETCD_CLIENT),
            "initial-advertise-peer-urls": address.format_url(ETCD_PEER),
            "initial-cluster": ",".join(
                f"{name}={peer.format_url(ETCD_PEER)}" for name, peer in self.node.cluster.items()
            ),
            "initial-cluster-state": cluster_state,
            # A member that returns from a partition then forces no election.
            "pre-vote": "true",
            # The certificate authenticates a peer, whose source address may not be its own name's.
            "experimental-peer-skip-client-san-verification": "true",
        }
        for prefix in ("", "peer-"):
            options[f"{prefix}client-cert-auth"] = "true"
            options[f"{prefix}trusted-ca-file"] = self.credentials.authority_path
            options[f"{prefix}cert-file"] = self.credentials.certificate_path
            options[f"{prefix}key-file"] = self.credentials.certificate_path
        return self.node.start_service(
            "etcd", "usr/bin/etcd", *(f"--{name}={value}" for name, value in options.items())
        )


def has_etcd_data(node: Node) -> bool:
    return (node.directory / "etcd" / "member" / "wal").exists()
