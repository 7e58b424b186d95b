"""Random faults, of which several overlap, and the deletion of files that the manual permits."""

import collections
import concurrent.futures
import contextlib
import random
import resource
import shutil
import threading
import time
from pathlib import Path

from programs import pause_processes, run_program, wait_until

from check_stream.fleet import HOST_RATES, SERIES, Fleet

CONCURRENT_FAULT_COUNT = 2


class FaultInjector:
    """Only merger 0 loses its disk, because two lost disks may lose a deleted file's events."""

    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.node_locks: dict[str, threading.Lock] = {
            node: threading.Lock() for node in [*fleet.addresses, "reader"]
        }
        self.deletion_lock = threading.Lock()
        self.counts: collections.Counter[str] = collections.Counter()
        self.log_path = fleet.directory / "logs/faults.log"

    def log_fault(self, kind: str, details: object) -> None:
        self.counts[kind] += 1
        with self.log_path.open("a") as log:
            print(f"{time.time():.3f} {kind} {details}", file=log)

    def run_faults(self, duration: float) -> None:
        deadline = time.monotonic() + duration
        seeds = [self.fleet.generator.random() for _ in range(CONCURRENT_FAULT_COUNT)]

        def inject_faults(generator: random.Random) -> None:
            while time.monotonic() < deadline:
                node = generator.choice([*self.node_locks, *self.fleet.mergers])
                with self.node_locks[node]:
                    self.inject_fault(node, generator)
                time.sleep(generator.uniform(0, 0.7))

        def delete_files() -> None:
            while time.monotonic() < deadline:
                for host in HOST_RATES:
                    self.delete_merged_files(host)
                time.sleep(1)

        with concurrent.futures.ThreadPoolExecutor() as executor:
            tasks = [executor.submit(inject_faults, random.Random(seed)) for seed in seeds]
            tasks.append(executor.submit(delete_files))
            while concurrent.futures.wait(tasks, timeout=0.1).not_done:
                self.fleet.record_manifests()
            for task in tasks:
                task.result()

    def inject_fault(self, node: str, generator: random.Random) -> None:
        fleet = self.fleet
        names = [name for name in fleet.process_names if name.startswith(node + ".")]
        kinds = ["kill", "pause", "cut"]
        kinds += ["empty_disk", "old_disk"] if node == fleet.mergers[0] else []
        kinds += ["replace_writer"] if node in HOST_RATES else []
        kinds += ["write_error"] if node in fleet.mergers else []
        kinds += (
            ["host_disk"] * 4
            if node == fleet.record.lost_host and not fleet.record.disk_loss_ns
            else []
        )
        kind = generator.choice(kinds)
        if not kind.endswith("_disk"):
            names = generator.sample(names, generator.randint(1, len(names)))
        duration = generator.choice([0.1, 1, 2.5, 5]) * generator.uniform(0.7, 1.3)
        links = [link for link in fleet.network.urls if node in link]
        links = generator.sample(links, generator.choice([len(links), len(links) // 2 + 1]))
        self.log_fault(kind, f"{duration:.1f} s {links if kind == 'cut' else names}")
        if kind == "cut":
            fleet.network.cut_links += links
            time.sleep(duration)
            for link in links:
                fleet.network.cut_links.remove(link)
        elif kind == "pause":
            with pause_processes([-fleet.processes[name][0].pid for name in names]):
                time.sleep(duration)
        elif kind == "write_error":
            # As on a full disk, a write of a slice ends partway.
            process, stack = fleet.processes.pop(name := f"{node}.stream")
            with stack:
                resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (8192, 8192))
                time.sleep(duration)
            fleet.start_process(name)
        elif kind == "replace_writer":
            with pause_processes([fleet.processes[f"{node}.publisher"][0].pid]):
                fleet.close_writer(name := f"{node}.{generator.choice(SERIES)}")
                fleet.start_process(name)
                time.sleep(duration)
        else:
            for name in names:
                fleet.kill_process(name)
            if kind == "host_disk":
                self.replace_host_disk(node)
            elif kind != "kill":
                self.replace_merger_disk(node, kind == "old_disk")
            time.sleep(duration)
            for name in names:
                fleet.start_process(name)
            if kind == "host_disk":
                wait_until((fleet.directory / node / "curlew-index/listing").exists, "a new index")
                fleet.record.disk_loss_ns = time.time_ns()
            elif f"{node}.stream" in names and node == fleet.mergers[0]:
                self.save_merger_disk(node)

    def replace_host_disk(self, host: str) -> None:
        """Keeps the number of the next file, so that the batch merge gets distinct names."""
        directory, lost_directory = (
            self.fleet.directory / host,
            self.fleet.directory / "lost" / host,
        )
        with self.deletion_lock:
            lost_directory.mkdir(parents=True)
            for path in set(directory.iterdir()) - set(directory.glob(".*.next")):
                path.rename(lost_directory / path.name)

    def save_merger_disk(self, merger: str) -> None:
        backup = self.fleet.directory / "backup"
        if not backup.exists():
            with pause_processes([self.fleet.processes[f"{merger}.stream"][0].pid]):
                time.sleep(0.2)  # The signal is asynchronous.
                shutil.copytree(self.fleet.directory / merger, backup)

    def replace_merger_disk(self, merger: str, restores_backup: bool) -> None:
        fleet = self.fleet
        with fleet.disk_lock:
            fleet.disk_names[merger] += "'"
            shutil.rmtree(fleet.directory / merger)
            (fleet.directory / merger).mkdir()
            if restores_backup and (fleet.directory / "backup").exists():
                shutil.copytree(
                    fleet.directory / "backup", fleet.directory / merger, dirs_exist_ok=True
                )

    def delete_merged_files(self, host: str) -> None:
        archive = self.fleet.directory / "archive" / host
        archive.mkdir(parents=True, exist_ok=True)
        result = run_program(
            *("curlewctl", "list-merged", self.fleet.directory / host, "--source", host),
            *self.fleet.list_merger_options("reader"),
        )
        for path in map(Path, result.stdout.splitlines()):
            with self.deletion_lock, contextlib.suppress(FileNotFoundError):
                path.rename(archive / path.name)
                self.log_fault("delete_file", path)
