"""Configures and runs a node's Patroni, which runs its PostgreSQL."""

import contextlib
import json
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .credentials import Credentials, derive_password
from .data_directory import commit_replacement, prepare_replacement
from .node import (
    CLUSTER_NAME,
    ETCD_CLIENT,
    PATRONI,
    POSTGRESQL,
    POSTGRESQL_PROGRAMS,
    ClusterError,
    Node,
    assign_owner,
)

PACKAGE_DIRECTORY = Path(__file__).parent

# A postmaster that Patroni started just before it was killed opens its port within this time.
POSTMASTER_START_SECONDS = 1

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
    # Each shard of a run holds a connection.
    "postgresql": {"parameters": {"wal_keep_size": "1GB", "max_connections": 1000}},
}


def build_endpoints(node: Node, service: int) -> dict[str, str]:
    return {
        "listen": node.address.get_listen_address().format_endpoint(service),
        "connect_address": node.address.format_endpoint(service),
    }


def create_database(node: Node, credentials: Credentials) -> None:
    """Unlike Patroni's bootstrap, this leaves no partial data directory if it is interrupted."""
    roles = {"postgres": "ALTER ROLE {}", "replicator": "CREATE ROLE {} REPLICATION"}
    statements = [
        f"{template.format(role)} LOGIN PASSWORD '{derive_password(credentials.secret, role)}'"
        for role, template in (roles | {CLUSTER_NAME: "CREATE ROLE {}"}).items()
    ]
    statements.append(f"CREATE DATABASE {CLUSTER_NAME} OWNER {CLUSTER_NAME}")
    directory = prepare_replacement(node.data_directory)

    def run_program(name: str, *arguments: object, input_text: str = "") -> None:
        result = node.run_tool(f"{POSTGRESQL_PROGRAMS}/{name}", *arguments, input_text=input_text)
        if result.returncode != 0:
            raise ClusterError(f"{name} failed: {result.stderr.strip()}")

    run_program(
        "initdb",
        *("--data-checksums", "--encoding=UTF8", "--username=postgres", "--auth=reject", directory),
    )
    run_program(
        "postgres",
        *("--single", "-D", directory, "-cexit_on_error=on", "-clog_min_error_statement=panic"),
        "postgres",
        input_text="\n".join(statements) + "\n",
    )
    commit_replacement(node.data_directory)


def build_postgresql_section(node: Node, credentials: Credentials) -> dict[str, Any]:
    return {
        **build_endpoints(node, POSTGRESQL),
        "data_dir": node.data_directory,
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
            # A new standby's first connection precedes its replication slot.
            "wal_retrieve_retry_interval": "1s",
            # A primary must not replay its log and go on without a comparison with the others.
            "restart_after_crash": "off",
            "jit": "off",  # LLVM is not among the unpacked packages.
        },
        # pg_rewind overwrites what may be one of two copies of a commit.
        "use_pg_rewind": False,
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
        "bootstrap": {"dcs": CLUSTER_SETTINGS},
        "postgresql": build_postgresql_section(node, credentials),
        # A watchdog resets the whole machine. A former primary has no standby, and cannot commit.
        "watchdog": {"mode": "off"},
    }
    # JSON is valid YAML.
    return node.write_private_file(
        "patroni.yml", json.dumps(configuration, indent=2, default=str).encode()
    )


def is_primary_data(node: Node) -> bool:
    return not (node.data_directory / "standby.signal").exists()


def stop_postgresql(node: Node) -> None:
    """PostgreSQL outlives a Patroni that was killed. A stale process id file is not trusted."""
    try:
        node.check_ports_are_free(POSTGRESQL)
    except OSError:
        node.run_tool(f"{POSTGRESQL_PROGRAMS}/pg_ctl", "stop", "-Dpostgresql", "-mimmediate")


@contextlib.contextmanager
def start_patroni(node: Node, credentials: Credentials) -> Iterator[subprocess.Popen[bytes]]:
    configuration_path = write_configuration(node, credentials)
    # Patroni would give a new generation these cached settings in place of CLUSTER_SETTINGS.
    (node.data_directory / "patroni.dynamic.json").unlink(missing_ok=True)
    # The node's user may have no access to the source tree.
    package_copy = node.directory / PACKAGE_DIRECTORY.name
    package_copy.mkdir(exist_ok=True)
    assign_owner(package_copy)
    for path in PACKAGE_DIRECTORY.glob("*.py"):
        node.write_private_file(package_copy / path.name, path.read_bytes())
    command = (sys.executable, "-Bm", f"{package_copy.name}.fenced_patroni", configuration_path)
    try:
        with node.start_service("patroni", *command) as process:
            yield process
    finally:
        time.sleep(POSTMASTER_START_SECONDS)
        stop_postgresql(node)
