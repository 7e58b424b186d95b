"""The processes of one stream, each of which can be stopped and started by name."""

import contextlib
import itertools
import json
import random
import shutil
import socket
import subprocess
import sys
import threading
import time
import zlib
from pathlib import Path
from typing import Any

import numpy as np
from check_promises.record import Recorder
from check_promises.workload.configuration import Configuration, make_server_tables
from check_promises.workload.private_network import HONEST_DELAY_US, PrivateNetwork
from check_promises.workload.session import Session
from programs import (
    PROGRAM_DIRECTORY,
    Process,
    build_command,
    find_free_port,
    run_program,
    start_program,
    wait_until,
)
from stream_servers import build_server_block, get_client_options, make_certificates, start_nginx

from check_stream import record
from check_stream.disks import Disk
from check_stream.network import Network

# Events a second of each of a host's two writers. The last host is in a detour.
HOST_RATES = {"host0": 5000, "host1": 500, "host2": 2, "host3": 0, "host4": 300}
SERIES = ("packets", "reads")
DAEMONS = ("daemon0", "daemon1")  # The last host has the second.
LIAR_COUNT = 2
# `route_floors` carries no bound through a detour that starts sooner.
RATE_LEARNING_DURATION_S = 45
MAX_MEMORY_MIB = 64


def read_file(path: Path) -> bytes:
    with contextlib.suppress(FileNotFoundError):
        return path.read_bytes()
    return b""


class Fleet(contextlib.ExitStack):
    """A process is named NODE.ROLE, such as host0.publisher or merger1.nginx."""

    def __init__(
        self,
        directory: Path,
        generator: random.Random,
        loses_host_disk: bool,
        route_floors: bool | str,
    ) -> None:
        super().__init__()
        self.directory = directory
        self.generator = generator
        self.route_floors = route_floors
        self.mergers = [f"merger{index}" for index in range(generator.choice([2, 3, 3, 4]))]
        self.certificates = directory / "certificates"
        self.processes: dict[str, tuple[Process, contextlib.ExitStack]] = {}
        self.serial_numbers = itertools.count(1)
        self.disk_lock = threading.Lock()  # Guards the mergers' directories and `disk_names`.
        self.disk_names = {merger: merger for merger in self.mergers}
        self.manifest_bytes: dict[tuple[str, int], bytes] = {}
        self.reader_runs: dict[str, record.ReaderRun] = {}
        self.time_networks: dict[str, PrivateNetwork] = {}
        self.disks: dict[str, Disk] = {}  # Of the nodes that can lose power.
        # A power loss has undone the last rename of these manifests, which their merger repeats.
        self.unrenamed_paths: set[Path] = set()
        self.power_losses: list[tuple[str, int, int]] = []  # The host, and the times of its loss.
        self.accepts_reboots = False
        self.lost_disk_count = 0
        self.restored_names: set[str] = set()  # Of the stamp files that the lost host's disk got.
        # A stopped server's port must not be taken by another program.
        address = "127." + ".".join(str(random.SystemRandom().randrange(1, 255)) for _ in range(3))
        nodes = [*HOST_RATES, *self.mergers]
        ports: set[int] = set()
        while len(ports) < len(nodes):
            ports.add(find_free_port(socket.SOCK_STREAM))
        self.addresses = {node: (address, port) for node, port in zip(nodes, ports, strict=True)}
        links = itertools.product([*self.mergers, "reader"], self.addresses)
        self.network = Network({link: self.addresses[link[1]] for link in links})
        self.record = record.Record(
            [f"{host}/{series}.stamps" for host in HOST_RATES for series in SERIES],
            time.time_ns() // record.SLICE_NS * record.SLICE_NS,
            lost_host=generator.choice(list(HOST_RATES)[:-1]) if loses_host_disk else "",
        )
        self.writer_names = [f"{host}.{series}" for host in HOST_RATES for series in SERIES]
        self.reader_names = ["reader.complete", "reader.sealed"]
        self.process_names = [
            *(f"{node}.nginx" for node in nodes),
            *(f"{host}.publisher" for host in HOST_RATES),
            *self.writer_names,
            *(f"{merger}.stream" for merger in self.mergers),
            *self.reader_names,
        ]

    def start_all(self, loses_power: bool) -> None:
        make_certificates(self.certificates)
        (self.directory / "logs").mkdir()
        for node in self.addresses:
            (self.directory / node).mkdir()
            if loses_power and node != self.mergers[0]:
                self.disks[node] = Disk(self.directory / node)
                self.callback(self.disks[node].unmount_image)
        self.callback(self.kill_processes)
        self.start_daemons()
        for name in self.process_names:
            if name in self.reader_names:  # A reader exits if it finds no merger at its start.
                wait_until(lambda: any(self.directory.glob("merger?/status")), "a merger's status")
            self.start_process(name)

    def start_daemons(self) -> None:
        """Each has its own four honest servers and two liars."""
        recorder = Recorder(self.directory / "logs", "time")
        session = Session(recorder, self.directory, 0, self.generator.getrandbits(31))
        self.callback(session.wait_for_tasks)
        for daemon in DAEMONS:
            network = self.time_networks[daemon] = PrivateNetwork(session, daemon)
            tables = make_server_tables(network.get_addresses(LIAR_COUNT))
            for table in tables[LIAR_COUNT:]:
                table["min_delay"] = f"{HONEST_DELAY_US - 20}us"
            configuration = Configuration(tables, {"route_floors": self.route_floors})
            (directory := self.directory / daemon).mkdir()
            (directory / "curlewd.toml").write_text(configuration.format_toml())
            self.start_process(f"{daemon}.curlewd")
            run_program(
                "curlewctl", "--runtime-dir", directory / "run", "wait-sync"
            ).check_returncode()

        def start_detour() -> None:
            session.sleep(RATE_LEARNING_DURATION_S if self.route_floors else 0)
            self.time_networks[DAEMONS[-1]].conditions.forward_detour_us = 3000

        session.start_task("detour", start_detour, is_service=True)

    def get_daemon(self, node: str) -> str | None:
        return DAEMONS[node == list(HOST_RATES)[-1]] if node in HOST_RATES else None

    def get_disk_path(self, node: str) -> Path:
        return self.directory / node / ("state" if node in DAEMONS else "")

    def list_processes(self, node: str) -> list[str]:
        """Returns them in the order of their start."""
        if node in DAEMONS:
            return [f"{node}.curlewd"]
        return [name for name in self.process_names if name.startswith(f"{node}.")]

    def list_merger_options(self, client: str) -> list[object]:
        urls = [self.network.urls[client, merger] for merger in self.mergers]
        return [*(f"--merger={url}" for url in urls), *get_client_options(self.certificates)]

    def build_arguments(self, node: str, role: str) -> list[object]:
        start_ns = self.record.start_ns
        serial_number = next(self.serial_numbers)
        options: dict[str, Any]
        runtime_directory = self.directory / (self.get_daemon(node) or node) / "run"
        if role == "curlewd":
            return [
                *("curlewd", "--config", self.directory / node / "curlewd.toml"),
                *("--state-dir", self.get_disk_path(node), "--runtime-dir", runtime_directory),
            ]
        if role == "publisher":
            is_new_disk = any(self.directory.glob(f"lost/*/{node}"))
            return [
                *("curlewctl", "--runtime-dir", runtime_directory, "publish"),
                *(self.directory / node, *([] if is_new_disk else ["--since=2020-01-01"])),
            ]
        if role == "stream":
            lines = [f"{host} {self.network.urls[node, host]}\n" for host in HOST_RATES]
            (sources_path := self.directory / f"{node}.sources").write_text("".join(lines))
            return [
                *("curlewctl", "stream", "--sources", sources_path, "--from", start_ns),
                *("--output-dir", self.directory / node, "--index", self.mergers.index(node)),
                *("--threads=2", "--takeover-timeout=1s", f"--max-memory-mib={MAX_MEMORY_MIB}"),
                *self.list_merger_options(node),
                *(["--accept-reboots-before", time.time_ns()] if self.accepts_reboots else []),
            ]
        if role in SERIES:
            source_index = self.record.sources.index(f"{node}/{role}.stamps")
            options = {
                "runtime_directory": runtime_directory,
                "path": self.directory / node / f"{role}.stamps",
                "log_path": self.directory / f"logs/{serial_number}.appends",
                "first_id": source_index << record.SOURCE_SHIFT
                | serial_number << record.WRITER_SHIFT,
                "rate": HOST_RATES[node],
                "start_ns": start_ns,
            }
        else:
            # A reboot that no merger has seen has a gap until the operator accepts it.
            accepts_gaps = bool(self.record.lost_host or self.disks and not self.accepts_reboots)
            states = ("complete", *(["gap"] if accepts_gaps else []))
            states += ("gap", "sealed") if role == "sealed" else ()
            if role in self.reader_runs:  # A later reader may start in the past or the future.
                offset_ns = self.generator.randrange(time.time_ns() + 10**9 - start_ns)
                start_ns += offset_ns // record.SLICE_NS * record.SLICE_NS
            run = record.ReaderRun(f"{role}{serial_number}", start_ns, states)
            self.reader_runs[role] = run
            self.record.readers.append(run)
            options = {
                "log_path": self.directory / f"logs/{run.name}.revisions",
                "mergers": [self.network.urls["reader", merger] for merger in self.mergers],
                "from_ns": start_ns,
                "sealed": role == "sealed",
                "accept_gaps": accepts_gaps and role != "sealed",
                "ca_file": self.certificates / "ca.pem",
                "cert_file": self.certificates / "client.pem",
                "curlewctl": PROGRAM_DIRECTORY / "curlewctl",
            }
        client = "writer" if role in SERIES else "reader"
        encoded_options = json.dumps(options, default=str)
        return [sys.executable, "-B", "-m", "check_stream.clients", client, encoded_options]

    def start_process(self, name: str) -> None:
        node, role = name.split(".")
        stack = contextlib.ExitStack()
        if role == "nginx":
            address = self.addresses[node]
            kind = "stamps" if node in HOST_RATES else "stream"
            block = build_server_block(
                kind, self.directory / node, [f"{address[0]}:{address[1]}"], self.certificates
            )
            context = start_nginx(self.directory / name, block, address)
        else:
            log = stack.enter_context((self.directory / f"logs/{name}.log").open("a"))
            program, *arguments = self.build_arguments(node, role)
            command = build_command(str(program), *arguments)
            if node in HOST_RATES and node in self.disks:
                command = self.disks[node].wrap_command(command)
            context = start_program(*command, stdin=subprocess.PIPE, stderr=log)
        self.processes[name] = (stack.enter_context(context), stack)

    def kill_process(self, name: str) -> None:
        self.inspect_process(name)
        self.processes.pop(name)[1].close()
        if name in self.reader_names:
            self.reader_runs[name.split(".")[1]].is_running = False

    def kill_processes(self) -> None:
        for name in list(self.processes):
            self.kill_process(name)

    def inspect_process(self, name: str) -> None:
        process = self.processes[name][0]
        if process.poll() is not None:
            self.record.unexpected_exits.append(f"{name} exited with code {process.returncode}")
        elif name.endswith(".stream"):
            for line in Path(f"/proc/{process.pid}/status").read_text().splitlines():
                if line.startswith("VmHWM:"):
                    memory_mib = int(line.split()[1]) / 1024
                    self.record.max_memory_mib = max(self.record.max_memory_mib, memory_mib)

    def close_writer(self, name: str) -> None:
        process, stack = self.processes.pop(name)
        with stack:
            process.communicate(timeout=60)
        if process.returncode != 0:
            self.record.unexpected_exits.append(f"{name} exited with code {process.returncode}")

    def record_manifests(self) -> None:
        """Records each change of a manifest, after reading the data files that it names."""
        with self.disk_lock:
            for merger, disk_name in self.disk_names.items():
                paths = (self.directory / merger).glob("slices/*/*.manifest")
                indexes = {int(path.stem) for path in paths}
                indexes |= {index for name, index in self.manifest_bytes if name == disk_name}
                for index in indexes:
                    self.record_manifest(merger, index)

    def record_manifest(self, merger: str, index: int) -> None:
        key = (self.disk_names[merger], index)
        path = self.get_manifest_path(merger, index)
        if (encoded := self.read_manifest(path)) == self.manifest_bytes.get(key, b""):
            return
        if not encoded:
            self.record_removal(key)
            return
        manifest = record.decode_manifest(encoded)
        layers = [*manifest.lower_layers, manifest[:3]]
        contents = [read_file(path.with_suffix(f".{layer[0]:016x}.slice")) for layer in layers]
        if self.read_manifest(path) != encoded:
            return
        is_intact = [(len(data), zlib.crc32(data)) for data in contents] == [
            layer[1:] for layer in layers
        ]
        self.manifest_bytes[key] = encoded
        self.record.manifests.setdefault(key, []).append(manifest if is_intact else None)

    def record_removal(self, key: tuple[str, int]) -> None:
        """A disk that has been replaced counts with the last manifest that it had."""
        index = key[1]
        removed = record.decode_manifest(self.manifest_bytes.pop(key))
        self.record.ended_histories.append((key, self.record.manifests.pop(key)))
        copies = {
            name: encoded
            for (name, other), encoded in self.manifest_bytes.items()
            if other == index
        }
        for merger, name in self.disk_names.items():
            copies[name] = self.read_manifest(self.get_manifest_path(merger, index))
        del copies[key[0]]
        manifests = [record.decode_manifest(encoded) for encoded in copies.values() if encoded]
        self.record.removals.append((key, removed, manifests))

    def read_manifest(self, path: Path) -> bytes:
        if path in self.unrenamed_paths:
            if encoded := read_file(path.with_suffix(".manifest.next")):
                return encoded
            self.unrenamed_paths.remove(path)
        return read_file(path)

    def get_manifest_path(self, merger: str, index: int) -> Path:
        return self.directory / merger / f"slices/{index // 1000}/{index}.manifest"

    def merge_files(self, name: str, patterns: list[str]) -> record.Array:
        """Returns the batch merge of the files, each in a directory with its host's name."""
        directory = self.directory / name
        copy_paths = []
        for pattern in patterns:
            for path in sorted(self.directory.glob(f"{pattern}/*.stamps")):
                if (
                    path.parent == self.directory / self.record.lost_host
                    and path.name in self.restored_names
                ):
                    continue  # Its original is lost or archived.
                host, disk = path.parent.name, path.parent.parent.name
                # A host's earlier disks reuse the names of its files.
                is_earlier = (
                    host == self.record.lost_host
                    and disk.isdecimal()
                    and int(disk) < self.lost_disk_count
                )
                copy_paths.append(Path(disk if is_earlier else "", host, path.name))
                (directory / copy_paths[-1]).parent.mkdir(parents=True, exist_ok=True)
                shutil.copyfile(path, directory / copy_paths[-1])
        result = run_program(
            *("curlewctl", "merge", "--as-served", "--format=npy", "--wide", "--json"),
            *("--output=events.npy", *copy_paths),
            cwd=directory,
        )
        (directory / "summary.json").write_text(result.stderr)
        summary = json.loads(result.stderr[result.stderr.index("{") :])
        names = [source["source"].lstrip("0123456789/") for source in summary["sources"]]
        events = np.load(directory / "events.npy")
        return record.renumber_sources(events, names, self.record.sources)

    def record_writers(self) -> None:
        """Requires that all writers have ended."""
        self.record.end_ns = (time.time_ns() // record.SLICE_NS + 2) * record.SLICE_NS
        logs = [
            np.fromfile(path, record.APPEND_TYPE) for path in self.directory.glob("logs/*.appends")
        ]
        self.record.appends = np.sort(np.concatenate(logs), order="event_id")
        for host, start_ns, end_ns in self.power_losses:
            appends = self.record.appends
            names = np.array(self.record.sources)[
                appends["event_id"] >> np.uint64(record.SOURCE_SHIFT)
            ]
            times_ns = appends["append_time_ns"]
            is_unsynced = (
                np.char.startswith(names, host) & (start_ns < times_ns) & (times_ns < end_ns)
            )
            self.record.unsynced_ids += appends["event_id"][is_unsynced].tolist()
        self.record.batch_events = self.merge_files("batch", ["host?", "archive/*/*", "lost/*/*"])
        if any(self.directory.glob("lost/*/*/*.stamps")):
            self.record.lost_ids = np.sort(self.merge_files("lost-batch", ["lost/*/*"])["event_id"])
        if self.restored_names:
            restored_ids = self.merge_files("restored-batch", ["backup/host?"])["event_id"]
            self.record.lost_ids = np.setdiff1d(self.record.lost_ids, restored_ids)

    def record_readers(self) -> None:
        for run in self.record.readers:
            log_path = self.directory / f"logs/{run.name}.revisions"
            record.load_new_revisions(run, log_path, self.record.sources)
