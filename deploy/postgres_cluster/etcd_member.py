"""Runs a node's etcd member, which has a new identity and an empty log at each start."""

import base64
import contextlib
import json
import shutil
import subprocess
from dataclasses import dataclass
from typing import Any

from .credentials import Credentials
from .node import CLUSTER_NAME, ETCD_CLIENT, ETCD_PEER, Address, Node

RETRY_INTERVAL_SECONDS = 0.5
# `etcdctl txn` ignores --command-timeout, and waits for a quorum without end.
PROCESS_TIMEOUT_SECONDS = 5
KEY_PREFIX = f"/service/{CLUSTER_NAME}/"


@dataclass(frozen=True)
class Roles:
    """The holder of the leader key, and the two nodes in the sync key."""

    leader: str | None
    primary: str | None
    standby: str | None


@dataclass
class EtcdMember:
    node: Node
    credentials: Credentials

    def send_request(self, addresses: list[Address], *arguments: str, input_text: str = "") -> Any:
        """Returns etcdctl's JSON output, or None if the request failed."""
        try:
            result = self.node.run_tool(
                "usr/bin/etcdctl",
                "--endpoints=" + ",".join(address.format_url(ETCD_CLIENT) for address in addresses),
                f"--cacert={self.credentials.authority_path}",
                f"--cert={self.credentials.certificate_path}",
                f"--key={self.credentials.certificate_path}",
                *("--command-timeout=2s", "--write-out=json", *arguments),
                input_text=input_text,
                timeout=PROCESS_TIMEOUT_SECONDS,
            )
        except subprocess.TimeoutExpired:
            return None
        return json.loads(result.stdout) if result.returncode == 0 else None

    def send_peer_request(self, *arguments: str) -> Any:
        return self.send_request(list(self.node.get_peers().values()), *arguments)

    def read_roles(self, addresses: list[Address]) -> Roles | None:
        """Returns None unless the answering member is in a quorum."""
        reply = self.send_request(addresses, "get", "--prefix", KEY_PREFIX)
        if reply is None:
            return None
        values = {
            base64.b64decode(entry["key"]).decode(): base64.b64decode(
                entry.get("value", "")
            ).decode()
            for entry in reply.get("kvs", [])
        }
        sync_state = json.loads(values.get(f"{KEY_PREFIX}sync", "{}"))
        leader = values.get(f"{KEY_PREFIX}leader")
        return Roles(leader, sync_state.get("leader"), sync_state.get("sync_standby"))

    def create_sync_key(self, founding_lsn: int) -> bool:
        """Makes this node the only candidate of a new cluster. A delayed request has no effect."""
        sync_text = json.dumps(
            {"leader": self.node.name, "sync_standby": None, "founding_lsn": founding_lsn}
        )
        # Blank lines end the comparisons, the requests on success and the requests on failure.
        transaction = (
            f'create("{KEY_PREFIX}sync") = "0"\n\n'
            f"put {KEY_PREFIX}sync {json.dumps(sync_text)}\n\n\n"
        )
        return self.send_request([self.node.address], "txn", input_text=transaction) is not None

    def replace_member(self) -> bool:
        """Returns whether the cluster now expects this node under an identity that never ran."""
        peer_url = self.node.address.format_url(ETCD_PEER)
        for member in (self.send_peer_request("member", "list") or {}).get("members", []):
            if peer_url in member["peerURLs"]:
                self.send_peer_request("member", "remove", f"{member['ID']:x}")
        # etcd refuses a URL that a member still has.
        reply = self.send_peer_request("member", "add", self.node.name, f"--peer-urls={peer_url}")
        return reply is not None

    def start_process(
        self, founding_token: str | None
    ) -> contextlib.AbstractContextManager[subprocess.Popen[bytes]]:
        """Without `founding_token`, the member joins the cluster of `replace_member`."""
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(self.node.directory / "etcd")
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
            "initial-cluster-state": "new" if founding_token else "existing",
            # The identities of a new cluster and of its members derive from the token.
            "initial-cluster-token": founding_token or CLUSTER_NAME,
            # Old revisions would fill the quota within weeks, and etcd would then refuse writes.
            "auto-compaction-retention": "1h",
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
