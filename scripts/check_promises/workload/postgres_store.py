"""Bench runs against the three-node PostgreSQL store under faults."""

import secrets

import programs

from check_promises.workload.bench import BenchClient
from check_promises.workload.postgres_node import CLUSTER_SCRIPT, PostgresNode
from check_promises.workload.relays import Link, start_tcp_relay
from check_promises.workload.session import Session

STORE_NAME = "postgresql"
_NODE_PORTS = (9400, 9404, 9408)
# More than one process can have in flight, so these were committed after the fault.
_PROGRESS_BATCH_COUNT = 25


def run_remote_benches(session: Session, url: str) -> None:
    """Loads a store whose nodes and faults are the operator's."""
    client = BenchClient(session, STORE_NAME, url)
    client.run_bench(client.kill_bench)
    while session.has_time_left():
        client.run_random_bench()


class LocalCluster:
    """Three nodes on the loopback address `host`. Benches reach them through relays."""

    def __init__(self, session: Session, host: str) -> None:
        self._session = session
        self._host = host
        self._link = Link()
        self._is_loaded = True
        secret_path = session.directory / "secret"
        secret_path.touch(mode=0o600)
        secret_path.write_text(secrets.token_hex(32))
        addresses = ",".join(f"{host}:{port}" for port in _NODE_PORTS)
        self._options: list[object] = ["--nodes", addresses, "--secret-file", secret_path]
        self._nodes = [
            PostgresNode(
                session.directory / f"postgres{index}",
                [*self._options, "--node-index", index],
                session.recorder.directory / f"postgres{index}.log",
            )
            for index in range(len(_NODE_PORTS))
        ]

    def run_faults(self) -> None:
        try:
            self._run_script("--help")  # Unpacks the packages once, before three nodes need them.
            for node in self._nodes:
                node.start("--bootstrap")
            url = self._run_script("url").strip()
            client = BenchClient(self._session, STORE_NAME, self._start_relays(url))
            load = self._session.start_task(STORE_NAME, lambda: self._run_benches(client))
            for apply_fault in (
                self._cut_off_benches,
                self._kill_all_nodes,
                self._destroy_primary,
                self._pause_primary,
                self._roll_back_primary,
            ):
                self._wait_for_progress(client)
                apply_fault(client)
            self._wait_for_progress(client)
            self._is_loaded = False
            load.join()
            self._wait_for_all_nodes()  # A returning node could still displace the primary.
            # No outbox is delivered, because that would hide a lost batch.
            client.read_back(url)
        finally:
            self._is_loaded = False
            for node in self._nodes:
                node.kill()

    def _run_script(self, command: str, check: bool = True) -> str:
        directory = self._session.directory / "postgres-client"
        arguments = [CLUSTER_SCRIPT, command, "--directory", directory, *self._options]
        return programs.read_output(arguments, check)

    def _start_relays(self, url: str) -> str:
        for port in _NODE_PORTS:
            relay_host, relay_port = start_tcp_relay(self._session, (self._host, port), self._link)
            url = url.replace(f"{self._host}:{port}", f"{relay_host}:{relay_port}")
        return url

    def _run_benches(self, client: BenchClient) -> None:
        client.run_bench(client.kill_bench)
        while self._is_loaded:
            client.run_random_bench()

    def _wait_for_progress(self, client: BenchClient, count: int = _PROGRESS_BATCH_COUNT) -> None:
        expected_count = client.acknowledged_count + count
        self._session.wait_until(
            lambda: client.acknowledged_count >= expected_count, "the store to acknowledge batches"
        )

    def _wait_for_all_nodes(self) -> list[str]:
        """Returns the status line of each node."""
        members: list[str] = []

        def is_healthy() -> bool:
            status = self._run_script("status", check=False)
            members[:] = [line for line in status.splitlines() if " running " in line]
            has_roles = all(role in status for role in ("Leader", "Sync Standby"))
            return has_roles and len(members) == len(self._nodes)

        self._session.wait_until(is_healthy, "three running PostgreSQL nodes")
        return members

    def _find_primary(self, client: BenchClient) -> PostgresNode:
        """Returns once the previous fault is over, and just after a commit."""
        leader = next(line for line in self._wait_for_all_nodes() if "Leader" in line)
        self._wait_for_progress(client, 1)
        return self._nodes[[f":{port} " in leader for port in _NODE_PORTS].index(True)]

    def _add_fault(self, fault: str) -> None:
        self._session.recorder.add_fault(STORE_NAME, f"PostgreSQL {fault}")

    def _cut_off_benches(self, client: BenchClient) -> None:
        for _ in range(3):
            self._link.is_cut = True
            self._add_fault("cut-off")
            self._session.sleep(1)
            self._link.is_cut = False
            self._wait_for_progress(client, 1)

    def _kill_all_nodes(self, _: BenchClient) -> None:
        for node in self._nodes:
            node.kill()
        self._add_fault("kill of all nodes")
        for node in self._nodes:
            node.back_up_disk()
            node.start()

    def _destroy_primary(self, client: BenchClient) -> None:
        primary = self._find_primary(client)
        primary.kill()
        self._add_fault("primary disk empty")
        primary.empty_disk()
        primary.start()

    def _pause_primary(self, client: BenchClient) -> None:
        with programs.pause_processes(self._find_primary(client).find_process_ids()):
            self._add_fault("primary pause until failover")
            self._wait_for_progress(client)

    def _roll_back_primary(self, client: BenchClient) -> None:
        """The node returns within its lease, as the leader of a cluster that is ahead of it."""
        primary = self._find_primary(client)
        primary.kill()
        self._add_fault("primary disk old")
        primary.restore_disk()
        primary.start()
