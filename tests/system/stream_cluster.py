"""Runs writers, publishers, mergers and their HTTPS servers as separate processes."""

import contextlib
import json
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from programs import (
    PROGRAM_DIRECTORY,
    SOURCE_DIRECTORY,
    Process,
    find_free_port,
    pause_processes,
    run_program,
    start_program,
    stop_process,
    wait_until,
)
from stream_servers import build_server_block, get_client_options, make_certificates, start_nginx

SLICE_NS = 200_000_000

# It appends reads of the clock to one series, and stamps like those of packets to another, until
# its input ends. A line of input is the time of a further stamp.
WRITER_SCRIPT = f"""
import itertools, select, sys
sys.path.insert(0, {str(SOURCE_DIRECTORY / "python")!r})
import curlew
clock = curlew.Clock(sys.argv[1])
commands = open(0, "rb", buffering=0)
with (
    curlew.StampWriter(sys.argv[2] + "/feed.stamps", max_file_age_ns=700_000_000) as reads,
    curlew.StampWriter(sys.argv[2] + "/packets.stamps", max_file_age_ns=900_000_000) as packets,
):
    for event_id in itertools.count(int(sys.argv[3]), 2):
        if not select.select([commands], [], [], 0.004)[0]:
            reads.append_event(clock, event_id)
            line = (stamp := clock.now()) and stamp.time_ns - 300_000
        elif not (line := commands.readline()):
            break
        if line:
            time_ns = int(line)
            stamp = curlew.Stamp(time_ns, time_ns - 20_000, time_ns + 20_000)
            packets.append_stamp(stamp, event_id + 1)
"""


def get_slice_start(time_ns: int) -> int:
    return time_ns // SLICE_NS * SLICE_NS


class StreamCluster(contextlib.ExitStack):
    """All hosts share the daemon of `runtime_directory`. Exiting ends every process."""

    def __init__(
        self, directory: Path, runtime_directory: Path, host_count: int, merger_count: int
    ) -> None:
        super().__init__()
        self.directory = directory
        self.runtime_directory = runtime_directory
        self.hosts = [f"host{index}" for index in range(host_count)]
        self.certificates = directory / "certificates"
        self.reader_path = directory / "curlewctl"  # It ends with the thread that starts it.
        self.start_ns = get_slice_start(time.time_ns())
        self.merger_options: list[object] = ["--takeover-timeout=1s"]
        self.publishers: dict[str, Process] = {}
        self.writers: dict[str, Process] = {}
        self.mergers: dict[int, Process] = {}
        self.servers: dict[str, contextlib.ExitStack] = {}
        self.server_processes: dict[str, Process] = {}
        self.writer_count = 0
        names = [*self.hosts, *(f"merger{index}" for index in range(merger_count))]
        self.ports: dict[str, int] = {}
        while len(set(self.ports.values())) < len(names):
            self.ports = {name: find_free_port(socket.SOCK_STREAM) for name in names}
        self.urls = [f"https://127.0.0.1:{self.ports[name]}/" for name in names[host_count:]]

    def start_all(self) -> None:
        make_certificates(self.certificates)
        self.reader_path.write_text(
            f'#!/bin/sh\nexec setpriv --pdeathsig KILL "{PROGRAM_DIRECTORY}/curlewctl" "$@"\n'
        )
        self.reader_path.chmod(0o755)
        lines = [f"{host} https://127.0.0.1:{self.ports[host]}\n" for host in self.hosts]
        (self.directory / "sources").write_text("".join(lines))
        for host in self.hosts:
            (self.directory / "hosts" / host).mkdir(parents=True)
            self.start_publisher(host)
            self.start_writer(host)
        for name in self.ports:
            self.start_server(name)
        for index in range(len(self.urls)):
            self.start_merger(index)

    def start_server(self, name: str) -> None:
        address = ("127.0.0.1", self.ports[name])
        kind, root = ("stamps", f"hosts/{name}") if name in self.hosts else ("stream", name)
        block = build_server_block(
            kind, self.directory / root, [f"127.0.0.1:{address[1]}"], self.certificates
        )
        self.servers[name] = self.enter_context(contextlib.ExitStack())
        self.server_processes[name] = self.servers[name].enter_context(
            start_nginx(self.directory / f"{name}-nginx", block, address)
        )

    def pause_server(self, name: str) -> contextlib.AbstractContextManager[None]:
        """The server's process group then accepts connections, and never answers."""
        return pause_processes([-self.server_processes[name].pid])

    def stop_server(self, name: str) -> None:
        self.servers.pop(name).close()

    def start_publisher(self, host: str, has_all_events: bool = True) -> None:
        self.publishers[host] = self.enter_context(
            start_program(
                *("curlewctl", "--runtime-dir", self.runtime_directory, "publish"),
                self.directory / "hosts" / host,
                *(["--since=2020-01-01"] if has_all_events else []),
            )
        )

    def start_writer(self, host: str) -> None:
        self.writer_count += 1
        path = self.directory / "hosts" / host
        self.writers[host] = self.enter_context(
            start_program(
                *(sys.executable, "-c", WRITER_SCRIPT, self.runtime_directory, path),
                self.writer_count * 10**9,
                stdin=subprocess.PIPE,
            )
        )

    def append_event(self, host: str, time_ns: int) -> None:
        print(time_ns, file=self.writers[host].stdin, flush=True)

    def close_writers(self) -> int:
        """Returns the end of a slice that follows all events."""
        for writer in self.writers.values():
            writer.communicate(timeout=60)
            assert writer.returncode == 0
        self.writers.clear()
        return get_slice_start(time.time_ns()) + 2 * SLICE_NS

    def list_merger_options(self) -> list[object]:
        return [*(f"--merger={url}" for url in self.urls), *get_client_options(self.certificates)]

    def start_merger(self, index: int, *arguments: object, **options: Any) -> None:
        self.mergers[index] = self.enter_context(
            start_program(
                *("curlewctl", "stream", "--sources", self.directory / "sources", "--threads=2"),
                *("--output-dir", self.directory / f"merger{index}", "--index", index),
                *("--from", self.start_ns, f"--slice-length={SLICE_NS}ns"),
                *self.list_merger_options(),
                *self.merger_options,
                *arguments,
                **options,
            )
        )

    def kill_merger(self, index: int, empties_disk: bool = False) -> None:
        assert self.mergers[index].poll() is None, "the merger has exited by itself"
        stop_process(self.mergers.pop(index), signal.SIGKILL)
        if empties_disk:
            shutil.rmtree(self.directory / f"merger{index}", ignore_errors=True)

    def run_follow(self, end_ns: int, *arguments: object) -> subprocess.CompletedProcess[str]:
        return run_program(
            "curlewctl",
            *("follow", *self.list_merger_options(), "--to", end_ns, *arguments),
            timeout=60,
        )

    def read_manifests(self, end_ns: int, *arguments: object) -> list[Any]:
        """Returns the latest revision of each slice."""
        result = self.run_follow(end_ns, "--format=manifests", *arguments)
        assert result.returncode == 0, result.stderr
        manifests = map(json.loads, result.stdout.splitlines())
        return list({manifest["from_ns"]: manifest for manifest in manifests}.values())

    def wait_for_slices(self, duration_ns: int) -> int:
        """Waits until the stream is complete up to `duration_ns` from now. Returns that time."""
        end_ns = get_slice_start(time.time_ns() + duration_ns)
        self.read_manifests(end_ns)
        return end_ns

    def merge_files(self, *arguments: object, directory_name: str = "hosts") -> str:
        """Returns the output of the batch merge, which reports a killed writer's file."""
        directory = self.directory / directory_name
        paths = [path.relative_to(directory) for path in directory.glob("*/*.stamps")]
        return run_program("curlewctl", "merge", *arguments, *paths, cwd=directory).stdout

    def wait_for_output(self, end_ns: int, expected: str) -> None:
        assert expected.count("\n") > 100

        def has_expected_output() -> bool:
            result = self.run_follow(end_ns)
            (self.directory / "followed.csv").write_text(result.stdout + result.stderr)
            return result.returncode == 0 and result.stdout == expected

        (self.directory / "expected.csv").write_text(expected)
        wait_until(has_expected_output, "the output of the batch merge")

    def list_merged_files(self, host: str, *arguments: object) -> list[Path]:
        result = run_program(
            "curlewctl",
            *("list-merged", self.directory / "hosts" / host, "--source", host),
            *(*self.list_merger_options(), *arguments),
        )
        is_merger_starting = result.returncode == 1 and "status does not exist" in result.stderr
        assert result.returncode == 0 or is_merger_starting, result.stderr
        return [Path(line) for line in result.stdout.splitlines()]
