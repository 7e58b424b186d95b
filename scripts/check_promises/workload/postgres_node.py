"""One node of deploy/postgres-cluster.sh, as a unit that can be killed or paused."""

import contextlib
import os
import shutil
import signal
from pathlib import Path

import programs

CLUSTER_SCRIPT = programs.SOURCE_DIRECTORY / "deploy/postgres-cluster.sh"


class PostgresNode:
    def __init__(self, directory: Path, options: list[object], log_path: Path) -> None:
        """`directory` must be private to this node, because it identifies the node's processes."""
        self._directory = directory
        self._backup_directory = directory.with_name(f"backup-{directory.name}")
        self._command = [CLUSTER_SCRIPT, "start", "--directory", directory, *options]
        self._log_path = log_path
        self._supervisor: programs.Process | None = None

    def start(self, *options: str) -> None:
        with self._log_path.open("a") as log:
            self._supervisor = programs.start_process(
                [*self._command, *options], death_signal="TERM", stdout=log, stderr=log
            )

    def find_process_ids(self) -> list[int]:
        """PostgreSQL detaches from its parent, so the node is not one process tree."""
        process_ids = []
        for entry in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                arguments = os.fsdecode((entry / "cmdline").read_bytes()).replace("\0", "/")
                if f"{self._directory}/" in arguments:
                    process_ids.append(int(entry.name))
        # PostgreSQL's children overwrite their arguments.
        for entry in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if int((entry / "stat").read_bytes().rpartition(b")")[2].split()[1]) in process_ids:
                    process_ids.append(int(entry.name))
        return process_ids

    def kill(self) -> None:
        """Also appends the node's own logs to `log_path`, because its disk may be replaced."""
        while process_ids := self.find_process_ids():
            programs.send_signal(process_ids, signal.SIGKILL)
        if self._supervisor:
            programs.stop_process(self._supervisor)
        with self._log_path.open("ab") as log:
            for path in sorted(self._directory.glob("*/*.log")):
                log.write(path.read_bytes())
                path.unlink()

    def back_up_disk(self) -> None:
        programs.read_output(["cp", "--archive", self._directory, self._backup_directory])

    def empty_disk(self) -> None:
        shutil.rmtree(self._directory)

    def restore_disk(self) -> None:
        self.empty_disk()
        self._backup_directory.rename(self._directory)
