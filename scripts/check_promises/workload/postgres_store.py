"""Bench runs against three PostgreSQL stores under faults."""

from postgres_nodes import NODE_INDEXES, Cluster

from check_promises.workload.bench import BenchClient
from check_promises.workload.session import Session
from check_promises.workload.tcp_relay import Link, start_tcp_relay

STORE_NAME = "postgresql"
# More than one process can have in flight, so these were committed after the fault.
_PROGRESS_BATCH_COUNT = 25


def run_remote_benches(session: Session, urls: list[str]) -> None:
    """Loads stores whose servers and faults are the operator's."""
    client = BenchClient(session, STORE_NAME, *urls)
    client.run_bench(client.kill_bench)
    while session.has_time_left():
        client.run_random_bench()


class LocalCluster:
    """Three servers on the loopback address `host`. Benches reach them through relays."""

    def __init__(self, session: Session, host: str) -> None:
        self._session = session
        self._cluster = Cluster(session.directory, host)
        self._link = Link()
        self._is_loaded = True

    def run_faults(self) -> None:
        try:
            self._cluster.resume_nodes()
            client = BenchClient(self._session, STORE_NAME, *map(self._start_relay, NODE_INDEXES))
            load = self._session.start_task(STORE_NAME, lambda: self._run_benches(client))
            for apply_fault in (
                self._cut_off_benches,
                self._kill_all_nodes,
                self._empty_disk,
                self._pause_node,
                self._roll_back_disk,
            ):
                self._wait_for_progress(client)
                apply_fault(client)
                self._cluster.resume_nodes()
                client.repair_stores()  # At most one store at a time lacks batches.
            self._wait_for_progress(client)
            self._is_loaded = False
            load.join()
            # No outbox is delivered, because that would hide a lost batch.
            client.read_back(*self._cluster.urls, is_repaired=True)
        finally:
            self._is_loaded = False
            self._cluster.kill_nodes()

    def _start_relay(self, index: int) -> str:
        host, port = self._cluster.host, self._cluster.ports[index]
        relay_host, relay_port = start_tcp_relay(self._session, (host, port), self._link)
        return self._cluster.urls[index].replace(f"{host}:{port}", f"{relay_host}:{relay_port}")

    def _run_benches(self, client: BenchClient) -> None:
        client.run_bench(client.kill_bench)
        while self._is_loaded:
            client.run_random_bench()

    def _wait_for_progress(self, client: BenchClient, count: int = _PROGRESS_BATCH_COUNT) -> None:
        expected_count = client.acknowledged_count + count
        self._session.wait_until(
            lambda: client.acknowledged_count >= expected_count, "the store to acknowledge batches"
        )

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
        self._cluster.copy_disk(1, self._cluster.directory / "old-disk")
        self._cluster.kill_nodes()
        self._add_fault("kill of all nodes")

    def _empty_disk(self, client: BenchClient) -> None:
        """Only node 1 keeps the batches that were acknowledged while node 2 was down."""
        self._cluster.kill_node(2)
        self._wait_for_progress(client)
        self._cluster.replace_disk(0)
        self._add_fault("disk empty")

    def _pause_node(self, client: BenchClient) -> None:
        self._cluster.pause_node(0)
        self._add_fault("pause")
        self._wait_for_progress(client)

    def _roll_back_disk(self, client: BenchClient) -> None:
        self._cluster.kill_node(0)
        self._wait_for_progress(client)
        self._cluster.replace_disk(1, self._cluster.directory / "old-disk")
        self._add_fault("disk old")
