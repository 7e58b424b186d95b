"""The faults of a fleet, and the deletion of files that the manual permits."""

import contextlib
import os
import random
import resource
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from fault_pairs import FaultPeriod
from programs import pause_processes, start_program, wait_until

from check_stream.disks import sync_directory
from check_stream.fleet import DAEMONS, HOST_RATES, SERIES, Fleet

# A writer syncs twice a second. The rest allows for a loaded disk.
MAX_SYNC_DELAY_NS = 2 * 10**9


def get_component(name: str) -> str:
    """Returns what the process `name` is a part of. A "source" is a host's publisher or nginx."""
    node, role = name.split(".")
    if node in HOST_RATES:
        return "writer" if role in SERIES else "source"
    return node.rstrip("0123456789")


class FaultInjector:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.deletion_lock = threading.Lock()
        self.deletion_count = 0
        self.listing_lock = threading.Lock()  # `list-merged` keeps a host's disk busy.
        self.is_power_loss_due = threading.Event()
        self.periods: list[FaultPeriod] = []

    def log_event(self, kind: str, details: object) -> None:
        with (self.fleet.directory / "logs/faults.log").open("a") as log:
            print(f"{time.time():.3f} {kind} {details}", file=log)

    @contextlib.contextmanager
    def apply_fault(
        self, node: str, kind: str, names: list[str], generator: random.Random
    ) -> Iterator[None]:
        """`names` are the processes to kill or pause. Other kinds choose their own."""
        if kind == "cut-off":
            context = self.cut_links(node, generator)
        elif kind == "pause":
            context = pause_processes([-self.fleet.processes[name][0].pid for name in names])
        elif kind == "write error":
            context = self.fail_writes(node)
        elif kind == "replacement":
            context = self.replace_writer(node, generator.choice(SERIES))
        elif kind == "power loss":
            context = self.cut_power(node)
        elif kind == "kill":
            context = self.stop_processes(node, kind, names)
        else:
            context = self.stop_processes(node, kind, self.fleet.list_processes(node))
        if kind not in ("kill", "pause"):
            names = self.fleet.list_processes(node)[-1:]
        self.log_event(kind, names)
        with context:
            start_s = time.monotonic()
            yield
            self.periods += [
                FaultPeriod(f"{component} {kind}", node, start_s, time.monotonic())
                for component in set(map(get_component, names))
            ]
        self.log_event(f"end of {kind}", names)

    @contextlib.contextmanager
    def cut_links(self, node: str, generator: random.Random) -> Iterator[None]:
        if node in DAEMONS:
            self.fleet.time_networks[node].conditions.is_cut = True
            yield
            self.fleet.time_networks[node].conditions.is_cut = False
            return
        network = self.fleet.network
        links = [link for link in network.urls if node in link]
        links = generator.sample(links, generator.choice([len(links), len(links) // 2 + 1]))
        self.log_event("links", links)
        with network.cut_links(links):
            yield

    @contextlib.contextmanager
    def fail_writes(self, merger: str) -> Iterator[None]:
        """As on a full disk, a write of a slice ends partway."""
        process, stack = self.fleet.processes.pop(name := f"{merger}.stream")
        with stack:
            resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (8192, 8192))
            yield
            if process.poll() not in (None, 1):
                self.fleet.record.unexpected_exits.append(
                    f"{name} exited with code {process.returncode} after a write error"
                )
        self.fleet.start_process(name)

    @contextlib.contextmanager
    def cut_power(self, node: str) -> Iterator[None]:
        fleet = self.fleet
        names = fleet.list_processes(node)
        self.is_power_loss_due.set()
        with self.listing_lock, fleet.disk_lock:
            self.is_power_loss_due.clear()
            start_ns = time.time_ns() - MAX_SYNC_DELAY_NS
            for name in names:
                os.killpg(fleet.processes[name][0].pid, signal.SIGSTOP)
            with fleet.disks[node].cut_power():
                for name in names:
                    fleet.kill_process(name)
            if node in HOST_RATES:
                fleet.power_losses.append((node, start_ns, time.time_ns()))
            paths = (fleet.directory / node).glob("slices/*/*.manifest.next")
            fleet.unrenamed_paths |= {path.with_suffix("") for path in paths}
        yield
        for name in names:
            fleet.start_process(name)

    @contextlib.contextmanager
    def replace_writer(self, host: str, series: str) -> Iterator[None]:
        with pause_processes([self.fleet.processes[f"{host}.publisher"][0].pid]):
            self.fleet.close_writer(f"{host}.{series}")
            self.fleet.start_process(f"{host}.{series}")
            yield

    @contextlib.contextmanager
    def stop_processes(self, node: str, kind: str, names: list[str]) -> Iterator[None]:
        """`kind` is "kill", "old disk" or "empty disk"."""
        fleet = self.fleet
        for name in names:
            fleet.kill_process(name)
        if kind != "kill":
            self.replace_disk(node, kind == "old disk")
        yield
        listing_path = fleet.directory / node / "curlew-index/listing"
        old_listing = listing_path.read_bytes() if listing_path.exists() else b""
        for name in names:
            fleet.start_process(name)
        if kind != "kill" and node in HOST_RATES:
            wait_until(
                lambda: listing_path.exists() and listing_path.read_bytes() != old_listing,
                "a new index",
            )
            fleet.record.disk_loss_ns = time.time_ns()

    def back_up_disk(self, node: str) -> None:
        """A later "old disk" restores this copy."""
        process_ids = [
            self.fleet.processes[name][0].pid for name in self.fleet.list_processes(node)
        ]
        with self.deletion_lock, pause_processes(process_ids):
            time.sleep(0.2)  # The signal is asynchronous.
            shutil.copytree(self.fleet.get_disk_path(node), self.fleet.directory / "backup" / node)

    def replace_disk(self, node: str, restores_backup: bool) -> None:
        fleet = self.fleet
        directory = fleet.get_disk_path(node)
        fleet.record_manifests()
        with self.deletion_lock, fleet.disk_lock:
            if node in HOST_RATES:
                lost_directory = fleet.directory / "lost" / str(self.fleet.lost_disk_count) / node
                lost_directory.parent.mkdir(parents=True)
                directory.rename(lost_directory)
                fleet.lost_disk_count += 1
                for name in fleet.restored_names:
                    (lost_directory / name).unlink(missing_ok=True)
                paths = fleet.directory.glob(f"backup/{node}/*.stamps") if restores_backup else []
                fleet.restored_names = {path.name for path in paths}
            else:
                if node in fleet.mergers:
                    fleet.disk_names[node] += "'"
                shutil.rmtree(directory)
            directory.mkdir()
            if restores_backup:
                shutil.copytree(fleet.directory / "backup" / node, directory, dirs_exist_ok=True)

    def delete_merged_files(self, host: str, is_cancelled: Callable[[], bool]) -> None:
        disk_count = self.fleet.lost_disk_count
        archive = self.fleet.directory / "archive" / str(disk_count) / host
        archive.mkdir(parents=True, exist_ok=True)
        with start_program(
            *("curlewctl", "list-merged", self.fleet.directory / host, "--source", host),
            *self.fleet.list_merger_options("reader"),
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        ) as process:
            output = None
            while output is None:
                if is_cancelled() or self.is_power_loss_due.is_set():
                    return
                with contextlib.suppress(subprocess.TimeoutExpired):
                    output, _ = process.communicate(timeout=1)
        with self.deletion_lock:
            if disk_count != self.fleet.lost_disk_count:
                return
            for path in map(Path, output.splitlines()):
                if not path.exists():
                    self.fleet.record.absent_listed_files.append(str(path))
                elif host == self.fleet.record.lost_host and path.name in self.fleet.restored_names:
                    path.unlink()  # The batch merge has its original.
                else:
                    shutil.move(path, archive / path.name)
                self.deletion_count += 1
                self.log_event("deletion", path)
            if host in self.fleet.disks:  # Otherwise a file could return beside its archived copy.
                sync_directory(self.fleet.directory / host)
