"""Runs curlewd with default settings against six loopback servers, and prints its costs."""

import contextlib
import re
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import curlew
from chrony import start_chronyd
from curlew_daemon import Host
from curlew_server import start_curlew_server
from programs import find_free_port, read_cpu_seconds
from targets import format_target

START_COUNT = 20
# The start-up burst and the acquisition phase end within this time.
WARMUP_S = 30
WINDOW_S = 30
WINDOW_COUNT = 3


def print_figure(name: str, values: list[float], unit: str, target: float | None = None) -> None:
    median = statistics.median(values)
    line = f"{name:24} median {median:.3g}, {min(values):.3g} to {max(values):.3g} {unit}"
    if target is not None:
        line += " " + format_target(max(values), "<=", target)
    print(line)


def measure_start_ms(addresses: list[str]) -> float:
    """Returns the time from exec to the first answer, without a page or a calibration."""
    with tempfile.TemporaryDirectory() as directory:
        host = Host(Path(directory), addresses)
        clock = curlew.Clock(host.runtime_directory)
        start_time = time.monotonic()
        with host.start_daemon(stderr=subprocess.DEVNULL) as daemon:
            while clock.now() is None:
                assert daemon.poll() is None, "curlewd exited"
                time.sleep(0.001)
            return (time.monotonic() - start_time) * 1e3


def read_private_mib(process_id: int) -> float:
    """Counts written pages. Unmodified code is shared among all daemons."""
    rollup = Path(f"/proc/{process_id}/smaps_rollup").read_text()
    return sum(map(int, re.findall(r"^(?:Anonymous|Pss_Shmem|Swap): +(\d+)", rollup, re.M))) / 1024


def measure_steady_state(daemon_id: int, chronyd_id: int) -> None:
    time.sleep(WARMUP_S)
    cpu_percents: dict[int, list[float]] = {daemon_id: [], chronyd_id: []}
    memory_mib: list[float] = []
    for _ in range(WINDOW_COUNT):
        start_seconds = {process_id: read_cpu_seconds(process_id) for process_id in cpu_percents}
        time.sleep(WINDOW_S)
        for process_id, percents in cpu_percents.items():
            percents.append(
                (read_cpu_seconds(process_id) - start_seconds[process_id]) / WINDOW_S * 100
            )
        memory_mib.append(read_private_mib(daemon_id))
    print_figure("CPU time", cpu_percents[daemon_id], "% of a core", 0.1)
    print_figure("  chronyd, same polling", cpu_percents[chronyd_id], "% of a core")
    pairs = zip(cpu_percents[daemon_id], cpu_percents[chronyd_id], strict=True)
    print_figure("CPU time over chronyd", [own / other for own, other in pairs], "times", 1)
    print_figure("Private memory", memory_mib, "MiB", 4)


def main() -> None:
    # chronyd accepts only one source for each IP address.
    port = find_free_port()
    ip_addresses = [f"127.0.0.{number}" for number in range(2, 8)]
    addresses = [f"{ip_address}:{port}" for ip_address in ip_addresses]
    with contextlib.ExitStack() as stack:
        for address in addresses:
            stack.enter_context(start_curlew_server("--local", "--threads=1", "--listen", address))
        start_times_ms = [measure_start_ms(addresses) for _ in range(START_COUNT)]
        print_figure("First answer after exec", start_times_ms, "ms", 100)

        host = Host(Path(stack.enter_context(tempfile.TemporaryDirectory())), addresses)
        daemon = stack.enter_context(host.start_daemon(stderr=subprocess.DEVNULL))
        options = f"port {port} minpoll 0 maxpoll 0 xleave"
        directives = [f"server {ip_address} {options}" for ip_address in ip_addresses]
        measure_steady_state(daemon.pid, stack.enter_context(start_chronyd(*directives)).process_id)


if __name__ == "__main__":
    main()
