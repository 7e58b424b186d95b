"""Times `curlewctl fleet` on a Prometheus that scrapes many copies of the metrics of one host."""

import argparse
import asyncio
import re
import resource
import socket
import statistics
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from curlew_daemon import Host
from fleet_runs import SERVERS, read_fleet_report
from programs import build_command, measure_command, read_cpu_seconds, run_program, wait_until
from prometheus import SCRAPE_INTERVAL_S, Prometheus, start_prometheus
from scripted_server import start_scripted_servers
from targets import format_target

# With all metrics, 40,000 hosts need more memory than most machines have. They keep those
# that a report reads, and those that the rules read every 5 s.
MAX_COMPLETE_HOST_COUNT = 10_000
QUERIED_METRICS = re.compile(
    r"curlew_(daemon_up|synchronized|error_bound|tolerance|limit|(host_)?uptime|min_delay|server_kind"
    r"|holdover|server_disagrees|server_route_excess)"
)


def record_metrics(directory: Path) -> list[str]:
    with start_scripted_servers(len(SERVERS)) as servers:
        settings = 'log_level = "warn"\nmin_delay_increase = "1s"\n' + "".join(
            f'[[server]]\naddress = "{server.address}"\nname = "{name}"\n'
            for name, server in zip(SERVERS, servers, strict=True)
        )
        host = Host(directory, [], settings)
        with host.start_daemon():
            host.wait_for_sync()
            text = run_program(
                "curlewctl", "metrics", "--runtime-dir", host.runtime_directory
            ).stdout
    return [line for line in text.splitlines() if line[0] != "#" and "host_uptime" not in line]


class Exporters:
    """Serves /INDEX. In a storm, half of the hosts have a detour to every server, all have two
    liars, a tenth have rebooted, and a tenth are down."""

    def __init__(self, lines: list[str]) -> None:
        self.is_storm = False
        self._text = "\n".join(lines) + "\n"
        listener = socket.create_server(("127.0.0.1", 0), backlog=4096)
        listener.setblocking(False)
        self.address = f"127.0.0.1:{listener.getsockname()[1]}"
        server = self._accept_connections(listener)
        threading.Thread(target=asyncio.run, args=[server], daemon=True).start()

    async def _accept_connections(self, listener: socket.socket) -> None:
        tasks: set[asyncio.Task[None]] = set()
        while True:
            connection, _ = await asyncio.get_running_loop().sock_accept(listener)
            tasks.add(asyncio.create_task(self._serve_connection(connection)))
            if len(tasks) >= resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2:
                _, tasks = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)

    def _format_metrics(self, index: int) -> str:
        uptime_s = 60 if self.is_storm and index % 10 == 3 else 86_400
        text = f"{self._text}curlew_host_uptime_seconds {uptime_s}\n"
        if not self.is_storm:
            return text
        for server in SERVERS if index % 2 == 0 else ():
            labels = f'{{server="{server}",fault="detour",direction="forward"}}'
            text += f"curlew_server_fault_age_seconds{labels} 30\n"
            text += f"curlew_server_delay_increase_seconds{labels} {3e-3 + index * 1e-9}\n"
        for server in SERVERS[4:]:
            text += f'curlew_server_fault_age_seconds{{server="{server}",fault="wrong_time"}} 20\n'
        return text.replace("synchronized 1", f"synchronized {index % 2}")

    async def _serve_connection(self, connection: socket.socket) -> None:
        reader, writer = await asyncio.open_connection(sock=connection)
        try:
            while True:
                index = int((await reader.readuntil(b"\r\n\r\n")).split()[1][1:])
                status = 503 if self.is_storm and index % 10 == 1 else 200
                body = self._format_metrics(index)
                head = f"HTTP/1.1 {status} -\r\nContent-Length: {len(body)}\r\n\r\n"
                writer.write((head + body).encode())
        except (asyncio.IncompleteReadError, ConnectionError):
            writer.close()


def print_times(label: str, prometheus: Prometheus) -> None:
    times_s = []
    start_cpu_s = read_cpu_seconds(prometheus.process_id)
    for _ in range(7):
        start_s = time.monotonic()
        report = read_fleet_report("--prometheus", prometheus.url)
        times_s.append(time.monotonic() - start_s)
    cpu_s = (read_cpu_seconds(prometheus.process_id) - start_cpu_s) / len(times_s)
    print(
        f"{label}: median {statistics.median(times_s):.2f} s, slowest {max(times_s):.2f} s "
        f"{format_target(max(times_s), '<=', 5)}; Prometheus used {cpu_s:.1f} s of CPU meanwhile"
    )
    usage = measure_command(
        build_command("curlewctl", "fleet", "--prometheus", prometheus.url),
        stdout=subprocess.DEVNULL,
    )
    print(f"  curlewctl: {usage.cpu_seconds:.2f} s of CPU, {usage.memory_mib:.0f} MiB")
    for incident in report["incidents"]:
        print(f"  {incident['summary']}; {incident['host_count']} hosts")
    for group in prometheus.query_api("rules")["groups"]:
        print(f"  rules {group['name']}: {group['evaluationTime']:.2f} s")


def measure_fleet(directory: Path, host_count: int, has_rules: bool) -> None:
    lines = record_metrics(directory)
    if host_count > MAX_COMPLETE_HOST_COUNT:
        lines = [line for line in lines if QUERIED_METRICS.match(line)]
    exporters = Exporters(lines)
    groups = [
        {
            "targets": [exporters.address],
            "labels": {
                "__metrics_path__": f"/{index}",
                "instance": f"host-{index}.example:9823",
                "site": "abc"[3 * index // host_count],
            },
        }
        for index in range(host_count)
    ]
    with start_prometheus(directory, {}, target_groups=groups, has_rules=has_rules) as prometheus:

        def has_scraped(condition: str, count: int) -> bool:
            time.sleep(2)
            data = prometheus.query_api("query", query=f"count({condition}) == {count}")
            return bool(data and data["result"])

        wait_until(lambda: has_scraped("up == 1", host_count), "the scrapes", timeout=300)
        time.sleep(SCRAPE_INTERVAL_S)
        print_times(f"{host_count} hosts with {len(lines) + 1} series each, quiet", prometheus)
        exporters.is_storm = True
        wait_until(lambda: has_scraped("up == 0", host_count // 10), "the storm", timeout=300)
        print_times(f"{host_count} hosts, storm", prometheus)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("host_counts", type=int, nargs="*", default=[4000, 40_000])
    parser.add_argument("--without-rules", action="store_true")
    options = parser.parse_args()
    for host_count in options.host_counts:
        with tempfile.TemporaryDirectory() as directory:
            measure_fleet(Path(directory), host_count, not options.without_rules)


if __name__ == "__main__":
    main()
