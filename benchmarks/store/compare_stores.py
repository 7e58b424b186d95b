"""Times commits to three PostgreSQL nodes while one of them is killed or paused.

Each TREE is a checkout in which the target synthetic_bench is built. Its own script starts the
nodes: Patroni's cluster up to release 0.5.0, and plain servers after it. For Patroni, nodes 0, 1
and 2 are the primary, the synchronous standby and the other one. The trees alternate, and each case
gets new nodes.
Needs root. Prints one JSON object for each case:

    unshare --net /usr/bin/python3 benchmarks/store/compare_stores.py ../release-0.5.0 .
"""

import argparse
import contextlib
import json
import os
import re
import signal
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

# "none" is the control, which shows the delays of the machine itself.
SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "none": 0}
CASES = [f"{fault}:{index}" for fault in ("kill", "pause") for index in range(3)] + ["none:0"]
SUBMIT_INTERVAL_SECONDS = 0.02
PHASE_BATCH_COUNT = 250
BURST_BATCH_COUNT = 1000
ACKNOWLEDGEMENT_TIMEOUT_SECONDS = 180

Process = subprocess.Popen[str]


@contextlib.contextmanager
def start_process(*command: object, **options: Any) -> Iterator[Process]:
    with subprocess.Popen(list(map(str, command)), text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def signal_node(node: Process, signal_number: int) -> None:
    """Signals every process in the PID namespace that `node` has created."""
    namespace = os.readlink(f"/proc/{node.pid}/ns/pid_for_children")
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if os.readlink(path / "ns/pid") == namespace:
                os.kill(int(path.name), signal_number)


def start_nodes(
    tree: Path, directory: Path, stack: contextlib.ExitStack
) -> tuple[list[Process], list[str]]:
    """Returns the nodes in the order of their roles, and the --results options."""
    has_patroni = (tree / "deploy/postgres_cluster").exists()
    script = [str(tree / "deploy/postgres-cluster.sh"), f"--directory={directory}"]
    (directory / "secret").write_text(os.urandom(16).hex())
    command = ["unshare", "--pid", "--ipc", "--fork", "--kill-child", "--mount-proc"]
    # Patroni waits until process 1 has reaped its detached server.
    command += ["bash", "-c", '"$@" & wait', "init", *script]
    command += ["start", "--bootstrap"] if has_patroni else ["start"]
    nodes = [
        stack.enter_context(start_process(*command, f"--node-index={index}")) for index in range(3)
    ]
    if not has_patroni:
        return nodes, subprocess.check_output([*script, "urls"], text=True).split()
    url = subprocess.check_output([*script, "url"], text=True).strip()
    status = ""
    while status.count(" running ") < len(nodes):
        status = subprocess.check_output([*script, "status"], text=True)
    roles = ("Leader", "Sync Standby", "Replica")
    indexes = [int(re.findall(rf"store(\d).*{role}", status)[0]) for role in roles]
    return [nodes[index] for index in indexes], [f"--results={url}"]


class TimedBench:
    def __init__(self, process: Process) -> None:
        self.process = process
        self.submit_times = [time.monotonic()]  # The header's
        self.acknowledgement_times: list[float] = []
        threading.Thread(target=self.read_log, daemon=True).start()

    def read_log(self) -> None:
        assert self.process.stderr
        for line in self.process.stderr:
            if line.startswith("acknowledged"):
                self.acknowledgement_times.append(time.monotonic())

    def time_commits(self, batch_count: int, interval_seconds: float) -> list[float]:
        """Submits at a fixed rate, and returns each batch's time to its acknowledgement in ms."""
        for _ in range(batch_count):
            self.submit_times.append(time.monotonic())
            print(file=self.process.stdin, flush=True)
            time.sleep(interval_seconds)
        deadline = time.monotonic() + ACKNOWLEDGEMENT_TIMEOUT_SECONDS
        while len(self.acknowledgement_times) < len(self.submit_times):
            if time.monotonic() > deadline:
                raise TimeoutError(f"no acknowledgement in {ACKNOWLEDGEMENT_TIMEOUT_SECONDS} s")
            time.sleep(0.01)
        times = list(zip(self.submit_times, self.acknowledgement_times, strict=True))
        return [1000 * (end - start) for start, end in times[-batch_count:]]

    def measure_phase(self) -> dict[str, float]:
        latencies = self.time_commits(PHASE_BATCH_COUNT, SUBMIT_INTERVAL_SECONDS)
        self.time_commits(BURST_BATCH_COUNT, 0)
        burst_seconds = self.acknowledgement_times[-1] - self.submit_times[-BURST_BATCH_COUNT]
        return {
            "median_ms": round(statistics.median(latencies), 2),
            "p99_ms": round(statistics.quantiles(latencies, n=100)[-1], 2),
            "max_ms": round(max(latencies), 2),
            "batches_per_s": round(BURST_BATCH_COUNT / burst_seconds),
        }


def measure_case(tree: Path, case: str) -> dict[str, object]:
    fault, index = case.split(":")
    with contextlib.ExitStack() as stack:
        name = stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True))
        directory = Path(name)
        directory.chmod(0o755)
        nodes, options = start_nodes(tree, directory, stack)
        command = ("env", f"--chdir={directory}", tree / "build/test-bin/synthetic_bench", *options)
        pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE}
        bench = TimedBench(stack.enter_context(start_process(*command, **pipes)))
        bench.time_commits(PHASE_BATCH_COUNT // 2, SUBMIT_INTERVAL_SECONDS)
        healthy = bench.measure_phase()
        # The fault comes while batches are in flight.
        threading.Timer(1, signal_node, [nodes[int(index)], SIGNALS[fault]]).start()
        faulty = bench.measure_phase()
    return {"tree": str(tree), "case": case, "healthy": healthy, "fault": faulty}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("trees", type=Path, nargs="+", metavar="TREE")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    if subprocess.check_output(["ip", "link", "show", "up"]):
        parser.error("run this under `unshare --net`, because the nodes use fixed ports")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for case in arguments.cases * arguments.repeats:
        for tree in arguments.trees:
            print(json.dumps(measure_case(tree.resolve(), case)), flush=True)


if __name__ == "__main__":
    main()
