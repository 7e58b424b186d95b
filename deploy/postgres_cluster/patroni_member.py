"""Configures and runs a node's Patroni, which runs its PostgreSQL."""

import contextlib
import json
import shlex
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .credentials import Credentials, derive_password
from .election_guard import read_cluster_key, start_position_publisher, wait_until_safe_to_start
from .etcd_member import EtcdMember
from .node import CLUSTER_NAME, ETCD_CLIENT, PATRONI, POSTGRESQL, POSTGRESQL_PROGRAMS, Node

FENCED_PATRONI = Path(__file__).with_name("fenced_patroni.py")

CLUSTER_SETTINGS = {
    # Patroni requires ttl >= loop_wait + 2 * retry_timeout. A failover takes about ttl seconds.
    "ttl": 20,
    "loop_wait": 2,
    "retry_timeout": 8,
    # Only a standby that has every acknowledged commit can be promoted.
    "synchronous_mode": True,
    # Without a standby, commits wait. They do not fall back to a single disk.
    "synchronous_mode_strict": True,
    # The sync key decides. A limit would only exclude a standby that lacks unacknowledged records.
    "maximum_lag_on_failover": sys.maxsize,
    "postgresql": {"use_pg_rewind": True, "parameters": {"wal_keep_size": "1GB"}},
}


def build_endpoints(node: Node, service: int) -> dict[str, str]:
    return {
        "listen": node.address.get_listen_address().format_endpoint(service),
        "connect_address": node.address.format_endpoint(service),
    }


def build_bootstrap_section(node: Node, credentials: Credentials) -> dict[str, Any]:
    password = derive_password(credentials.secret, CLUSTER_NAME)
    statements = (
        f"CREATE ROLE {CLUSTER_NAME} LOGIN PASSWORD '{password}';"
        f"CREATE DATABASE {CLUSTER_NAME} OWNER {CLUSTER_NAME};"
    )
    script_path = node.write_private_file("bootstrap.sql", statements.encode())
    psql_path = node.tools_directory / POSTGRESQL_PROGRAMS / "psql"
    return {
        "dcs": CLUSTER_SETTINGS,
        "initdb": ["data-checksums", {"encoding": "UTF8"}],
        "post_bootstrap": shlex.join([str(psql_path), "-vON_ERROR_STOP=1", f"-f{script_path}"]),
    }


def build_postgresql_section(node: Node, credentials: Credentials) -> dict[str, Any]:
    return {
        **build_endpoints(node, POSTGRESQL),
        "data_dir": node.directory / "postgresql",
        "bin_dir": node.tools_directory / POSTGRESQL_PROGRAMS,
        "authentication": {
            purpose: {
                "username": role,
                "password": derive_password(credentials.secret, role),
                "sslmode": "require",
                "channel_binding": "require",
            }
            for purpose, role in (("superuser", "postgres"), ("replication", "replicator"))
        },
        "pg_hba": [
            "hostssl all all all scram-sha-256",
            "hostssl replication replicator all scram-sha-256",
        ],
        "parameters": {
            "ssl": "on",
            "ssl_cert_file": credentials.certificate_path,
            "ssl_key_file": credentials.certificate_path,
            "unix_socket_directories": "",
            # Segments in the data directory leave nothing in /dev/shm when a node is killed.
            "dynamic_shared_memory_type": "mmap",
            # After a change of standby, waiting commits are released by its next status message.
            "wal_receiver_status_interval": "1s",
            "jit": "off",  # LLVM is not among the unpacked packages.
        },
        "basebackup": {"checkpoint": "fast"},
        "remove_data_directory_on_rewind_failure": True,
    }


def write_configuration(node: Node, credentials: Credentials) -> Path:
    authority, certificate = credentials.authority_path, credentials.certificate_path
    configuration = {
        "scope": CLUSTER_NAME,
        "name": node.name,
        "etcd3": {
            "hosts": [address.format_endpoint(ETCD_CLIENT) for address in node.cluster.values()],
            "protocol": "https",
            "cacert": authority,
            "cert": certificate,
            "key": certificate,
        },
        "restapi": {
            **build_endpoints(node, PATRONI),
            "cafile": authority,
            "certfile": certificate,
            "keyfile": certificate,
            "verify_client": "required",
        },
        "bootstrap": build_bootstrap_section(node, credentials),
        "postgresql": build_postgresql_section(node, credentials),
        # A watchdog resets the whole machine. A former primary has no standby, and cannot commit.
        "watchdog": {"mode": "off"},
    }
    # JSON is valid YAML.
    return node.write_private_file(
        "patroni.yml", json.dumps(configuration, indent=2, default=str).encode()
    )


def can_fail_over(etcd: EtcdMember) -> bool:
    return bool(json.loads(read_cluster_key(etcd, "sync") or "{}").get("sync_standby"))


def stop_postgresql(node: Node) -> None:
    """PostgreSQL outlives a Patroni that was killed. A stale process id file is not trusted."""
    try:
        node.check_ports_are_free(POSTGRESQL)
    except OSError:
        node.run_tool(f"{POSTGRESQL_PROGRAMS}/pg_ctl", "stop", "-Dpostgresql", "-mimmediate")


@contextlib.contextmanager
def start_patroni(etcd: EtcdMember) -> Iterator[subprocess.Popen[bytes]]:
    node = etcd.node
    node.check_ports_are_free(POSTGRESQL, PATRONI)
    # This marks a copy from the primary that never started. Patroni would run crash recovery on
    # it as on a former primary, and its log would diverge.
    if (node.directory / "postgresql" / "backup_label").exists():
        (node.directory / "postgresql").rename(node.directory / f"unused-copy-{time.time_ns()}")
    configuration_path = write_configuration(node, etcd.credentials)
    # The node's user may have no access to the source tree.
    program_path = node.write_private_file(FENCED_PATRONI.name, FENCED_PATRONI.read_bytes())
    command = (sys.executable, "-P", program_path, configuration_path)
    with start_position_publisher(etcd):
        wait_until_safe_to_start(etcd)
        try:
            with node.start_service("patroni", *command) as process:
                yield process
        finally:
            stop_postgresql(node)
