"""Runs the servers of deploy/postgres-cluster.sh on loopback, and injects their faults."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from socket import SOCK_STREAM

from programs import (
    SOURCE_DIRECTORY,
    Process,
    find_free_port,
    run_program,
    send_signal,
    start_process,
    stop_process,
    wait_until,
)

SCRIPT = SOURCE_DIRECTORY / "deploy" / "postgres-cluster.sh"
PSQL = SOURCE_DIRECTORY / "build/tools/usr/lib/postgresql/15/bin/psql"
NODE_INDEXES = range(3)
PAGE_SIZE = 8192


def run_query(url: str, statement: str, **environment: str) -> list[tuple[str, ...]]:
    """Raises CalledProcessError if the connection or the statement fails."""
    options = ("--no-psqlrc", "--no-password", "--no-align", "--tuples-only", "--quiet")
    result = run_program(PSQL, url, *options, "--command", statement, env=environment)
    result.check_returncode()
    return [tuple(line.split("|")) for line in result.stdout.splitlines()]


def read_process_state(process_id: int) -> str:
    """Returns the letter of /proc/PID/stat, or "Z" if the process no longer exists."""
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[0]
    except (FileNotFoundError, ProcessLookupError):
        return "Z"


def pause_process_tree(process_id: int) -> list[int]:
    send_signal([process_id], signal.SIGSTOP)
    while read_process_state(process_id) not in "TZ":  # Until then, it can start a child.
        os.sched_yield()
    try:
        child_ids = Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split()
    except (FileNotFoundError, ProcessLookupError):
        child_ids = []
    return [process_id, *(item for child in child_ids for item in pause_process_tree(int(child)))]


def remove_shared_memory(creator_ids: Sequence[int]) -> None:
    """A killed PostgreSQL would leave its System V segment behind."""
    for line in Path("/proc/sysvipc/shm").read_text().splitlines()[1:]:
        _key, segment_id, _mode, _size, creator_id, *_ = line.split()
        if int(creator_id) in creator_ids:
            subprocess.run(["ipcrm", "--shmem-id", segment_id], check=True)


class Cluster:
    def __init__(self, directory: Path, host: str = "127.0.0.1") -> None:
        self.directory = directory
        self.host = host
        self.ports = [find_free_port(SOCK_STREAM) for _ in NODE_INDEXES]
        addresses = ",".join(f"{host}:{port}" for port in self.ports)
        self.script_options = ["--directory", directory, "--nodes", addresses]
        self.processes: dict[int, Process] = {}
        self.paused_ids: dict[int, list[int]] = {}
        self.urls: list[str] = []
        (directory / "secret").touch(0o600)
        (directory / "secret").write_text(os.urandom(16).hex())

    @property
    def options(self) -> list[str]:
        return [f"--results={url}" for url in self.urls]

    def get_data_directory(self, index: int) -> Path:
        return self.directory / f"store{index}" / "data"

    def resume_node(self, index: int) -> None:
        """Starts a killed node, and continues a paused one."""
        if index in self.processes:
            send_signal(self.paused_ids.pop(index, []), signal.SIGCONT)
        else:
            command = [SCRIPT, "start", *self.script_options, "--node-index", index]
            self.processes[index] = start_process(command)

    def resume_nodes(self, timeout: float = 60) -> None:
        """Returns once every node accepts a login."""
        for index in NODE_INDEXES:
            self.resume_node(index)
        if not self.urls:
            result = run_program(SCRIPT, "urls", *self.script_options, "--timeout=300")
            assert result.returncode == 0, result.stderr
            self.urls = [line.removeprefix("--results=") for line in result.stdout.splitlines()]
        wait_until(
            lambda: all(run_program(PSQL, url, "-Xwc", "").returncode == 0 for url in self.urls),
            "three running servers",
            timeout,
        )

    def pause_node(self, index: int) -> None:
        if index in self.processes:
            self.paused_ids[index] = pause_process_tree(self.processes[index].pid)

    def kill_node(self, index: int) -> None:
        # Paused processes cannot react to the end of the others, as in a power loss.
        self.pause_node(index)
        if process_ids := self.paused_ids.pop(index, []):
            remove_shared_memory(process_ids)
            send_signal(process_ids, signal.SIGKILL)
            stop_process(self.processes.pop(index))
            wait_until(lambda: set(map(read_process_state, process_ids)) == {"Z"}, "the kill")
            # PostgreSQL would take an orphan that nobody has reaped for a running server.
            for path in self.get_data_directory(index).glob("*"):
                if path.suffix in (".pid", ".lock"):
                    path.unlink()

    def kill_nodes(self) -> None:
        for index in NODE_INDEXES:
            self.kill_node(index)

    def copy_disk(self, index: int, target: Path) -> None:
        """Takes a snapshot of a running node."""
        self.pause_node(index)
        subprocess.run(["cp", "--archive", self.get_data_directory(index), target], check=True)
        self.resume_node(index)
        for path in [*target.glob("*.pid"), *target.glob(".*.lock")]:
            path.unlink()

    def replace_disk(self, index: int, old_disk: Path | None = None) -> None:
        """Kills a node, and gives it a copy of `old_disk` or an empty disk."""
        self.kill_node(index)
        path = self.get_data_directory(index)
        shutil.rmtree(path, ignore_errors=True)
        if old_disk:
            subprocess.run(["cp", "--archive", old_disk, path], check=True)

    def query_as_superuser(self, index: int, statement: str) -> list[tuple[str, ...]]:
        directory = self.get_data_directory(index)
        options = f"host={directory} port={self.ports[index]} user=postgres dbname=curlew"
        return run_query(options, statement)

    def find_relation_file(self, index: int, relation: str) -> Path:
        """`relation` is a SQL expression. A restart then rewrites no page of the file."""
        self.query_as_superuser(index, "CHECKPOINT")
        ((name,),) = self.query_as_superuser(index, f"SELECT pg_relation_filepath({relation})")
        return self.get_data_directory(index) / name


def damage_page(path: Path, kind: str, page_index: int) -> None:
    """`kind` is "flipped", which fails the page's checksum, or "zeroed" or "truncated"."""
    contents = bytearray(path.read_bytes())
    offset = page_index * PAGE_SIZE % max(len(contents), 1)
    if kind == "truncated":
        del contents[offset:]
    elif kind == "zeroed":
        contents[offset : offset + PAGE_SIZE] = bytes(PAGE_SIZE)
    elif contents:
        contents[offset + PAGE_SIZE - 20] ^= 1
    path.write_bytes(contents)


@contextlib.contextmanager
def create_cluster() -> Iterator[Cluster]:
    """Starts no node."""
    # The servers may run as another user, who has no access to pytest's directories.
    # The faults spare the page cache, so a real disk would only slow each restart.
    parent = "/dev/shm" if shutil.disk_usage("/dev/shm").free > 4 << 30 else None
    with tempfile.TemporaryDirectory(prefix="curlew-", dir=parent) as name:
        cluster = Cluster(Path(name).resolve())
        cluster.directory.chmod(0o711)
        try:
            yield cluster
        except Exception:
            for path in sorted(cluster.directory.glob("store?/*.log")):
                print(f"The end of {path}:", path.read_text(errors="replace")[-3000:], sep="\n")
            raise
        finally:
            cluster.kill_nodes()
