"""Runs the nodes of deploy/postgres-cluster.sh on loopback, and injects their faults."""

import base64
import contextlib
import json
import os
import random
import shutil
import signal
import socket
import sqlite3
import subprocess
import tempfile
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from programs import SOURCE_DIRECTORY, run_program, send_signal, start_program, wait_until
from recorded_runs import SELECT_BATCHES, BatchRow, start_recording

SCRIPT = SOURCE_DIRECTORY / "deploy" / "postgres-cluster.sh"
PSQL = SOURCE_DIRECTORY / "build/tools/usr/lib/postgresql/15/bin/psql"
ETCDCTL = SOURCE_DIRECTORY / "build/tools/usr/bin/etcdctl"
ETCD_CLIENT_PORT_OFFSET = 2
SELECT_CHECK_SESSIONS = (
    "SELECT pid FROM pg_stat_activity"
    " WHERE (datname, usename) = ('curlew', 'postgres') AND pid <> pg_backend_pid()"
)
NODE_INDEXES = range(3)
PORTS_PER_NODE = 4
PATRONI_CYCLE_SECONDS = 2


def reserve_port_range(stack: contextlib.ExitStack) -> range:
    """Stays below the ephemeral ports and those of `find_free_port`, which a stopped node frees."""
    port_count = len(NODE_INDEXES) * PORTS_PER_NODE
    while True:
        first_port = random.SystemRandom().randrange(6000, 9000, port_count)
        ports = range(first_port, first_port + port_count)
        with contextlib.suppress(OSError):
            # The abstract address excludes the clusters of concurrent tests until `stack` closes.
            stack.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0curlew-ports-{first_port}")
            for port in ports:
                socket.create_server(("127.0.0.1", port)).close()
            return ports


def list_other_indexes(excluded_index: int) -> list[int]:
    return [index for index in NODE_INDEXES if index != excluded_index]


def find_child_ids(parent_ids: set[int]) -> set[int]:
    child_ids = set()
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if int((path / "stat").read_bytes().rpartition(b")")[2].split()[1]) in parent_ids:
                child_ids.add(int(path.name))
    return child_ids


def read_command_line(process_id: int) -> bytes:
    """Returns /proc/PID/cmdline, which is empty if the process has exited."""
    try:
        return Path(f"/proc/{process_id}/cmdline").read_bytes()
    except (FileNotFoundError, ProcessLookupError):
        return b""


def pause_process_trees(root_ids: set[int]) -> set[int]:
    process_ids: set[int] = set()
    new_ids = root_ids
    while new_ids:
        send_signal(new_ids, signal.SIGSTOP)
        process_ids |= new_ids
        new_ids = find_child_ids(process_ids) - process_ids
    return process_ids


def remove_shared_memory(creator_ids: set[int]) -> None:
    """A killed PostgreSQL would leave its System V segment behind."""
    for line in Path("/proc/sysvipc/shm").read_text().splitlines()[1:]:
        _key, segment_id, _mode, _size, creator_id, *_ = line.split()
        if int(creator_id) in creator_ids:
            subprocess.run(["ipcrm", "--shmem-id", segment_id], check=True)


def run_query(url: str, statement: str, **environment: str) -> list[tuple[str, ...]]:
    """Raises CalledProcessError if the connection or the statement fails."""
    options = ("--no-psqlrc", "--no-align", "--tuples-only", "--command", statement)
    result = run_program(PSQL, url, *options, env=environment)
    result.check_returncode()
    return [tuple(line.split("|")) for line in result.stdout.splitlines()]


class Cluster:
    def __init__(self, directory: Path, stack: contextlib.ExitStack) -> None:
        self.directory = directory
        self.stack = stack
        self.ports = reserve_port_range(stack)[::PORTS_PER_NODE]
        addresses = ",".join(f"127.0.0.1:{port}" for port in self.ports)
        self.options = ["--directory", directory, "--nodes", addresses]
        self.processes: dict[int, subprocess.Popen[str]] = {}
        self.node_stacks: dict[int, contextlib.ExitStack] = {}

    def get_node_directory(self, index: int) -> Path:
        return self.directory / f"store{index}"

    def start_node(self, index: int, *arguments: str) -> None:
        self.node_stacks[index] = self.stack.enter_context(contextlib.ExitStack())
        self.processes[index] = self.node_stacks[index].enter_context(
            start_program(SCRIPT, "start", *self.options, "--node-index", index, *arguments)
        )

    def find_process_ids(self, index: int) -> set[int]:
        """Selects by working directory, because Patroni detaches PostgreSQL from its own tree."""
        process_ids = {self.processes[index].pid}
        for path in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (path / "cwd").readlink().is_relative_to(self.get_node_directory(index)):
                    process_ids.add(int(path.name))
        return process_ids

    def pause_node(self, index: int) -> set[int]:
        paused_ids: set[int] = set()
        # A PostgreSQL may start and detach between a search and the signal.
        while new_ids := self.find_process_ids(index) - paused_ids:
            paused_ids |= pause_process_trees(new_ids)
        return paused_ids

    def kill_node(self, index: int) -> None:
        # Paused processes cannot react to the end of the others, as in a power loss.
        process_ids = self.pause_node(index)
        remove_shared_memory(process_ids)
        send_signal(process_ids, signal.SIGKILL)
        del self.processes[index]
        self.node_stacks.pop(index).close()

    def copy_node_directory(self, index: int, target: Path) -> None:
        process_ids = self.pause_node(index)
        subprocess.run(["cp", "--archive", self.get_node_directory(index), target], check=True)
        send_signal(process_ids, signal.SIGCONT)

    def replace_disk(self, index: int, old_disk: Path | None = None) -> None:
        """Gives a killed node a copy of `old_disk`, or an empty disk."""
        shutil.rmtree(self.get_node_directory(index), ignore_errors=True)
        if old_disk:
            subprocess.run(
                ["cp", "--archive", old_disk, self.get_node_directory(index)], check=True
            )

    def read_patroni_log(self, index: int, offset: int = 0) -> str:
        return (self.get_node_directory(index) / "patroni.log").read_text(errors="replace")[offset:]

    def is_copying(self, index: int) -> bool:
        return (self.get_node_directory(index) / "postgresql.copy").exists()

    def find_receiver_ids(self, standby_indexes: list[int]) -> set[int]:
        statement = "SELECT pid FROM pg_stat_wal_receiver"
        return {int(self.query_node(index, statement)[0][0]) for index in standby_indexes}

    def find_patroni_ids(self, indexes: list[int]) -> set[int]:
        return {
            child_id
            for parent_id in (self.processes[index].pid for index in indexes)
            for child_id in find_child_ids({parent_id})
            if b"patroni.yml" in read_command_line(child_id)
        }

    def pause_patroni_between_cycles(self, leader_index: int) -> None:
        patroni_ids = self.find_patroni_ids([leader_index])
        with (self.get_node_directory(leader_index) / "patroni.log").open() as log:
            log.seek(0, os.SEEK_END)
            wait_until(lambda: "the leader with the lock" in log.read(), "the end of a cycle")
        send_signal(patroni_ids, signal.SIGSTOP)

    def pause_patroni_before_renewal(self, index: int) -> set[int]:
        """Pauses the backend that Patroni queries between reading and renewing the leader key."""
        statement = "SELECT pid FROM pg_stat_activity WHERE application_name = 'Patroni'"
        backend_ids = {int(row[0]) for row in self.query_node(index, statement)}
        send_signal(backend_ids, signal.SIGSTOP)
        time.sleep(1.5 * PATRONI_CYCLE_SECONDS)
        return backend_ids

    def run_etcdctl(self, index: int, *arguments: str) -> subprocess.CompletedProcess[str]:
        directory = self.get_node_directory(index)
        return run_program(
            ETCDCTL,
            f"--endpoints=https://127.0.0.1:{self.ports[index] + ETCD_CLIENT_PORT_OFFSET}",
            *("--cacert", directory / "authority.pem", "--cert", directory / "node.pem"),
            *("--key", directory / "node.pem", "--write-out=json", *arguments),
        )

    def expire_leader_lease(self, leader_index: int, peer_index: int) -> None:
        """Ends the lease of a paused leader early, through the etcd member of `peer_index`."""

        def try_revoke_lease() -> bool:
            result = self.run_etcdctl(peer_index, "get", "/service/curlew/leader")
            for entry in json.loads(result.stdout or "{}").get("kvs", []):
                if base64.b64decode(entry["value"]).decode() == f"store{leader_index}":
                    result = self.run_etcdctl(peer_index, "lease", "revoke", f"{entry['lease']:x}")
            return result.returncode == 0

        wait_until(try_revoke_lease, f"the revocation of the lease of node {leader_index}")

    def wait_for_url(self) -> str:
        result = run_program(SCRIPT, "url", *self.options, "--timeout", 300)
        assert result.returncode == 0, result.stderr
        return result.stdout.strip()

    def query_node(self, index: int, statement: str) -> list[tuple[str, ...]]:
        """Runs `statement` as the superuser. Returns no rows if the node is down."""
        configuration_path = self.get_node_directory(index) / "patroni.yml"
        if index not in self.processes or not configuration_path.exists():
            return []
        logins = json.loads(configuration_path.read_text())["postgresql"]["authentication"]
        url = f"postgresql://postgres@127.0.0.1:{self.ports[index]}/curlew"
        try:
            return run_query(url, statement, PGPASSWORD=logins["superuser"]["password"])
        except subprocess.CalledProcessError:
            return []

    def is_primary(self, index: int) -> bool:
        return bool(self.query_node(index, "SELECT 1 WHERE NOT pg_is_in_recovery()"))

    def find_primary(self) -> int:
        (index,) = filter(self.is_primary, NODE_INDEXES)
        return index

    def find_standby(self, sync_state: str) -> int:
        primary = self.find_primary()
        statement = (
            f"SELECT application_name FROM pg_stat_replication WHERE sync_state = '{sync_state}'"
            " AND application_name LIKE 'store_'"
        )
        rows = wait_until(lambda: self.query_node(primary, statement), f"the {sync_state} standby")
        return int(rows[0][0].removeprefix("store"))


def wait_for_batches_on_every_node(cluster: Cluster, batches: set[BatchRow]) -> None:
    wait_until(
        lambda: all(
            batches <= set(cluster.query_node(index, SELECT_BATCHES)) for index in NODE_INDEXES
        ),
        "the batches on every node",
        timeout=300,
    )


def record_batches(directory: Path, run_id: str, url: str, *arguments: object) -> set[BatchRow]:
    with start_recording(directory, run_id, "--results", url, *arguments) as recording:
        recording.submit_batches(20)
        recording.wait_for_acknowledgements()
        return recording.get_acknowledgements()


def get_table_path(cluster: Cluster, index: int, relation: str = "curlew_batches") -> Path:
    ((name,),) = cluster.query_node(index, f"SELECT pg_relation_filepath('{relation}')")
    return cluster.get_node_directory(index) / "postgresql" / name


def find_archive(cluster: Cluster, index: int) -> Path:
    directory = cluster.get_node_directory(index)
    return wait_until(lambda: list(directory.glob("archive-*.db")), "the archive", 300)[0]


@contextlib.contextmanager
def block_archives(cluster: Cluster, indexes: Iterable[int] = NODE_INDEXES) -> Iterator[None]:
    """No node of `indexes` archives or repairs a row meanwhile, as between two of its checks."""
    primary = cluster.find_primary()
    with contextlib.ExitStack() as stack:
        for index in indexes:
            database = sqlite3.connect(find_archive(cluster, index), timeout=60)
            stack.enter_context(contextlib.closing(database)).execute("BEGIN EXCLUSIVE")
        sessions = set(cluster.query_node(primary, SELECT_CHECK_SESSIONS))
        wait_until(
            lambda: sessions.isdisjoint(cluster.query_node(primary, SELECT_CHECK_SESSIONS)),
            "the end of the running checks",
        )
        yield


def evict_pages(cluster: Cluster, primary: int, path: Path) -> None:
    """Removes the pages of the file `path` from the primary's cache."""
    # The filler has one row in each page, and more pages than shared_buffers.
    for statement in (
        "CREATE EXTENSION pg_prewarm; CREATE EXTENSION pg_buffercache",
        "CREATE UNLOGGED TABLE filler WITH (fillfactor = 10)"
        " AS SELECT repeat('x', 500) FROM generate_series(1, 20000)",
    ):
        cluster.query_node(primary, statement)
    evict_table = (
        "SELECT pg_prewarm('filler');"
        f" SELECT count(*) FROM pg_buffercache WHERE relfilenode = {path.name}"
    )
    wait_until(lambda: ("0",) in cluster.query_node(primary, evict_table), "the eviction", 300)


def checkpoint_standby(cluster: Cluster, index: int) -> None:
    """Afterwards the files of node `index` have every page, and no replay rewrites one."""
    primary = cluster.find_primary()
    assert cluster.query_node(primary, "CHECKPOINT")
    ((lsn,),) = cluster.query_node(primary, "SELECT pg_logical_emit_message(true, '', '')")
    statement = f"SELECT 1 WHERE pg_last_wal_replay_lsn() >= '{lsn}'"
    wait_until(lambda: cluster.query_node(index, statement), "the replay")
    assert cluster.query_node(index, "CHECKPOINT")


def flip_bit(path: Path, offset: int, mask: int = 1) -> None:
    with path.open("r+b") as file:
        (byte,) = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte ^ mask]), offset)


def record_batches_and_damage_log(cluster: Cluster, directory: Path, index: int) -> set[BatchRow]:
    """Damages a record of node `index` that precedes commits in its own and in the next segment."""
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    batches = record_batches(directory, "first", url)
    wait_for_batches_on_every_node(cluster, batches)  # No copy makes a later checkpoint.
    statement = "SELECT * FROM pg_walfile_name_offset(pg_logical_emit_message(true, '', 'marker'))"
    ((segment_name, end_offset),) = cluster.query_node(primary, statement)
    batches |= record_batches(directory, "second", url)
    assert cluster.query_node(primary, "SELECT pg_switch_wal()")
    batches |= record_batches(directory, "third", url)
    wait_for_batches_on_every_node(cluster, batches)
    path = cluster.get_node_directory(index) / "postgresql" / "pg_wal" / segment_name
    flip_bit(path, path.read_bytes().rindex(b"r", 0, int(end_offset)))
    return batches


def check_batches_survive(cluster: Cluster, batches: set[BatchRow]) -> None:
    cluster.wait_for_url()
    assert batches <= set(cluster.query_node(cluster.find_primary(), SELECT_BATCHES))
    wait_for_batches_on_every_node(cluster, batches)


@contextlib.contextmanager
def start_cluster() -> Iterator[Cluster]:
    run_program(SCRIPT, "--help").check_returncode()  # Unpacks the packages once.
    # The nodes may run as another user, who has no access to pytest's directories.
    with tempfile.TemporaryDirectory(prefix="curlew-") as name, contextlib.ExitStack() as stack:
        cluster = Cluster(Path(name).resolve(), stack)
        cluster.directory.chmod(0o711)
        (cluster.directory / "secret").touch(0o600)
        (cluster.directory / "secret").write_text(os.urandom(16).hex())
        try:
            for index in NODE_INDEXES:
                cluster.start_node(index, "--bootstrap")
            yield cluster
        except Exception:
            for path in sorted(cluster.directory.glob("store?/*.log")):
                print(f"The end of {path}:", path.read_text(errors="replace")[-8000:], sep="\n")
            raise
        finally:
            for index in list(cluster.processes):
                cluster.kill_node(index)
