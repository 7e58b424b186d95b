"""Injects random overlapping faults into three PostgreSQL stores under load, and checks a record.

`run` needs root, and uses private network, mount and process namespaces. It writes one JSON event
on each line of the record, and then checks that. `check` only checks a record:

- "cluster": three new stores, to which no earlier acknowledgement applies.
- "fault": what was done to which store, or to a bench.
- "acknowledged": a batch [run, shard, sequence, checksum] that a bench has logged.
- "read": the exit code of `results list`, and each listed run's batch count and lost batches.
- "rows": the batches that psql finds in one store after a repair.

A read or a list of rows is compared with the acknowledgements above it, which preceded its start.
A read after a repair must succeed. `--pairs` adds an episode for each required pair of faults.
"""

import argparse
import collections
import contextlib
import itertools
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, TextIO

from fault_pairs import FaultPeriod, Pair, apply_pair, count_pairs, format_pairs, make_pair
from postgres_nodes import NODE_INDEXES, Cluster, create_cluster, damage_page, run_query
from programs import pause_processes, run_program, wait_until
from recorded_runs import SELECT_BATCHES, BatchRow, Recording, start_recording

BENCH_COUNT = 3
BATCH_INTERVAL_SECONDS = 0.02
# Exceeds PostgreSQL's max_wal_size, so that a disk is full only as a fault.
DISK_SIZE = "4g"
FILLER_BYTES = 40 << 20
OUTAGES = ("kill", "pause", "partition", "lose replies", "full disk")
DATA_LOSSES = ("empty disk", "old disk", "flipped", "zeroed", "truncated")
RELATIONS = ("'curlew_batches'", "'curlew_batches_pkey'")
STORE_FAULTS = [
    f"store {kind}" for kind in ("kill", "pause", "partition", "old disk", "empty disk")
]
# At most one store at a time may lose data.
REQUIRED_PAIRS = [
    make_pair(first, second)
    for first, second in [
        *itertools.combinations_with_replacement(STORE_FAULTS, 2),
        *itertools.product(STORE_FAULTS, ("bench kill", "bench pause")),
    ]
    if not ("disk" in first and "disk" in second)
]


def run_command(text: str) -> None:
    subprocess.run(text.split(), check=True)


def enter_namespaces() -> None:
    """Restarts this program in namespaces whose processes and mounts end with it."""
    if os.getpid() != 1:
        options = ("--net", "--mount", "--ipc", "--pid", "--fork", "--kill-child", "--mount-proc")
        os.execvp("unshare", ["unshare", *options, *sys.orig_argv])
    run_command("ip link set lo up")
    # The rules of a partition must precede the table of local addresses.
    run_command("ip rule add priority 100 lookup local")
    run_command("ip rule delete priority 0")


class FaultyCluster:
    """Stores with disks of their own, and with outages that can overlap."""

    def __init__(self, cluster: Cluster, stack: contextlib.ExitStack) -> None:
        self.cluster = cluster
        self.route_rules: dict[int, set[str]] = {index: set() for index in NODE_INDEXES}
        for index in NODE_INDEXES:
            directory = cluster.get_data_directory(index).parent
            directory.mkdir()
            run_command(f"mount -t tmpfs -o size={DISK_SIZE} tmpfs {directory}")
            stack.callback(run_command, f"umount --lazy {directory}")
        cluster.resume_nodes()

    def get_filler_path(self, index: int) -> Path:
        return self.cluster.get_data_directory(index).with_name("filler")

    def resize_disk(self, index: int, size: object) -> None:
        run_command(f"mount -o remount,size={size} {self.get_filler_path(index).parent}")

    def free_disk(self, index: int) -> None:
        self.get_filler_path(index).unlink(missing_ok=True)
        self.resize_disk(index, DISK_SIZE)

    def begin_outage(self, index: int, kind: str) -> None:
        if kind == "kill":
            self.cluster.kill_node(index)
        elif kind == "pause":
            self.cluster.pause_node(index)
        elif kind == "full disk":
            used_bytes = shutil.disk_usage(self.get_filler_path(index).parent).used
            self.resize_disk(index, used_bytes + FILLER_BYTES)
            with contextlib.suppress(OSError), self.get_filler_path(index).open("ab", 0) as file:
                while file.write(bytes(1 << 20)):
                    pass
        else:
            sides = ("sport", "dport") if kind == "partition" else ("sport",)
            port = self.cluster.ports[index]
            rules = {f"priority 10 ipproto tcp {side} {port} blackhole" for side in sides}
            for rule in rules - self.route_rules[index]:
                run_command(f"ip rule add {rule}")
            self.route_rules[index] |= rules

    def end_outages(self, index: int) -> None:
        self.free_disk(index)
        while self.route_rules[index]:
            run_command(f"ip rule delete {self.route_rules[index].pop()}")
        self.cluster.resume_node(index)


class FaultRun:
    def __init__(self, stores: FaultyCluster, record: TextIO, generator: random.Random) -> None:
        self.stores = stores
        self.cluster = stores.cluster
        self.record = record
        self.generator = generator
        self.recordings: list[Recording] = []
        self.acknowledged: set[BatchRow] = set()
        self.bench_lock = threading.Lock()  # Keeps the load from writing to a killed bench.

    def add_event(self, kind: str, **fields: object) -> None:
        print(json.dumps({"kind": kind, "time": time.time(), **fields}), file=self.record)

    def collect_acknowledgements(self) -> int:
        for recording in self.recordings:
            for batch in sorted(recording.get_acknowledgements() - self.acknowledged):
                self.acknowledged.add(batch)
                self.add_event("acknowledged", batch=batch)
        return len(self.acknowledged)

    @contextlib.contextmanager
    def generate_load(self, episode_index: int) -> Iterator[None]:
        """Kills the benches at the end. No outbox is delivered, because that would hide a loss."""
        stop_event = threading.Event()

        def submit_until_stopped() -> None:
            while not stop_event.wait(BATCH_INTERVAL_SECONDS):
                with self.bench_lock:
                    for recording in self.recordings:
                        if recording.process.returncode is None:
                            recording.submit_batches(1)

        with contextlib.ExitStack() as stack:
            directory, options = self.cluster.directory, self.cluster.options
            self.recordings = [
                stack.enter_context(
                    start_recording(directory, f"{episode_index}-{index}", *options)
                )
                for index in range(BENCH_COUNT)
            ]
            thread = threading.Thread(target=submit_until_stopped)
            thread.start()
            stack.callback(thread.join)
            stack.callback(stop_event.set)
            yield
        self.collect_acknowledgements()

    def wait_for_commits(self) -> None:
        expected_count = self.collect_acknowledgements() + 5 * BENCH_COUNT
        wait_until(lambda: self.collect_acknowledgements() >= expected_count, "commits")

    def read_runs(self, is_repaired: bool = False) -> None:
        self.collect_acknowledgements()
        options = [f"{option}&connect_timeout=1" for option in self.cluster.options]
        result = run_program("curlew-bench", "results", "list", "--json", "--last=1000", *options)
        runs = {
            run["run_id"]: {"batch_count": run["batch_count"], "lost": run["lost_batches"]}
            for run in json.loads(result.stdout or "[]")
        }
        fields = {"exit_code": result.returncode, "log": result.stderr[-500:]}
        self.add_event("read", runs=runs, is_repaired=is_repaired, **fields)

    def apply_fault(self, index: int, kind: str, old_disk: Path, relation_path: Path) -> None:
        self.add_event("fault", store=index, fault=kind)
        if kind in OUTAGES:
            self.stores.begin_outage(index, kind)
        elif kind == "recovery":
            self.stores.end_outages(index)
        else:
            self.cluster.kill_node(index)
            self.stores.free_disk(index)
            page_index = self.generator.randrange(1000)
            if kind.endswith("disk"):
                self.cluster.replace_disk(index, old_disk if kind == "old disk" else None)
            elif relation_path.exists():
                damage_page(relation_path, kind, page_index)
            self.cluster.resume_node(index)

    def repair_stores(self, faulty_index: int) -> None:
        """Replaces a store that cannot be repaired, as the manual says."""
        command = ("curlew-bench", "results", "repair", *self.cluster.options)
        for index in NODE_INDEXES:
            self.stores.end_outages(index)
        try:
            self.cluster.resume_nodes(timeout=15)
            run_program(*command).check_returncode()
        except (TimeoutError, subprocess.CalledProcessError):
            self.add_event("fault", store=faulty_index, fault="replacement")
            self.cluster.replace_disk(faulty_index)
            self.cluster.resume_nodes()
            result = run_program(*command)
            assert result.returncode == 0, result.stderr

    def run_episode(self, episode_index: int) -> None:
        """Any store has outages, and one of them loses data, possibly several times."""
        generator = self.generator
        faulty_index = generator.choice(NODE_INDEXES)
        old_disk = self.cluster.directory / "old"
        with self.generate_load(episode_index):
            self.wait_for_commits()
            wait_until(lambda: self.has_tables(faulty_index), "the tables")
            path = self.cluster.find_relation_file(faulty_index, generator.choice(RELATIONS))
            self.cluster.copy_disk(faulty_index, old_disk)
            # Commits go on, and get only two copies.
            self.apply_fault(
                generator.choice(NODE_INDEXES), generator.choice(OUTAGES), old_disk, path
            )
            self.wait_for_commits()
            kinds = [*generator.choices(OUTAGES, k=3), *generator.choices(DATA_LOSSES, k=2)]
            for kind in generator.sample([*kinds, *["recovery"] * 4, "read"], 10):
                if kind == "read":
                    self.read_runs()
                    continue
                index = faulty_index if kind in DATA_LOSSES else generator.choice(NODE_INDEXES)
                self.apply_fault(index, kind, old_disk, path)
                time.sleep(generator.uniform(0, 1) ** 2)
            for index in generator.sample(NODE_INDEXES, len(NODE_INDEXES)):
                self.apply_fault(index, "recovery", old_disk, path)
            self.wait_for_commits()
            self.read_runs()
        self.end_episode(faulty_index, old_disk)

    def run_pair_episode(self, pair: Pair) -> None:
        indexes = self.generator.sample(NODE_INDEXES, 2)
        faulty_index = indexes["disk" in pair[1]]
        old_disk = self.cluster.directory / "old"
        with self.generate_load(0):
            self.wait_for_commits()
            wait_until(lambda: self.has_tables(faulty_index), "the tables")
            self.cluster.copy_disk(faulty_index, old_disk)
            # The third store misses commits, so some batches will have a single copy.
            with self.hold_fault(sum(NODE_INDEXES) - sum(indexes), "store kill", old_disk):
                self.wait_for_commits()
            faults = map(self.hold_fault, indexes, pair, itertools.repeat(old_disk))
            apply_pair(faults, self.generator, time.sleep)
            self.wait_for_commits()
            self.read_runs()
        self.end_episode(faulty_index, old_disk)

    @contextlib.contextmanager
    def hold_fault(self, index: int, fault: str, old_disk: Path) -> Iterator[None]:
        """A store with another disk is down until the context exits. A killed bench stays dead."""
        component, kind = fault.split(" ", 1)
        with contextlib.ExitStack() as stack:
            if fault == "bench pause":
                stack.enter_context(pause_processes([self.recordings[index].process.pid]))
            elif fault == "bench kill":
                with self.bench_lock:
                    self.recordings[index].kill_bench()
            elif kind in OUTAGES:
                self.stores.begin_outage(index, kind)
            else:
                self.cluster.replace_disk(index, old_disk if kind == "old disk" else None)
            self.add_event("fault", **{component: index}, fault=kind)
            yield
            self.add_event("fault", **{component: index}, fault="recovery")
        if component == "store":
            self.stores.end_outages(index)

    def end_episode(self, faulty_index: int, old_disk: Path) -> None:
        shutil.rmtree(old_disk)
        self.repair_stores(faulty_index)
        self.read_runs(is_repaired=True)
        for index in NODE_INDEXES:
            rows = run_query(self.cluster.urls[index], SELECT_BATCHES)
            self.add_event("rows", store=index, batches=rows)

    def has_tables(self, index: int) -> bool:
        statement = "SELECT 1 WHERE to_regclass('curlew_batches') IS NOT NULL"
        return bool(run_query(self.cluster.urls[index], statement))


@contextlib.contextmanager
def start_run(record: TextIO, generator: random.Random) -> Iterator[FaultRun]:
    """Each read takes longer than the last, so a run of many episodes is slow."""
    with create_cluster() as cluster, contextlib.ExitStack() as stack:
        run = FaultRun(FaultyCluster(cluster, stack), record, generator)
        run.add_event("cluster")
        yield run


def find_violations(event: dict[str, Any], acknowledged: set[BatchRow]) -> Iterator[str]:
    if event["kind"] == "rows":
        for batch in acknowledged - set(map(tuple, event["batches"])):
            yield f"store {event['store']} lacks {batch} after a repair"
    elif event["kind"] == "read" and event["exit_code"] != 0 and event["is_repaired"]:
        yield f"a read failed after a repair: {event['log']}"
    elif event["kind"] == "read" and event["exit_code"] == 0:
        for run_id, count in collections.Counter(batch[0] for batch in acknowledged).items():
            run = event["runs"].get(run_id, {"batch_count": 0, "lost": []})
            if run["batch_count"] < count or run["lost"]:
                yield f"a successful read has {run} of run {run_id}, with {count} acknowledged"


def find_fault_periods(events: list[dict[str, Any]]) -> Iterator[FaultPeriod]:
    """A fault lasts until its store's recovery, and a loss of data at least that long."""
    active_faults: dict[str, list[dict[str, Any]]] = collections.defaultdict(list)
    for event in (event for event in events if event["kind"] == "fault"):
        component = "store" if "store" in event else "bench"
        process = f"{component} {event[component]}"
        if event["fault"] == "recovery":
            for start in active_faults.pop(process, []):
                fault = f"{component} {start['fault']}"
                yield FaultPeriod(fault, process, start["time"], event["time"])
        elif event["fault"] != "replacement":
            active_faults[process].append(event)


def check_record(path: Path, required_pairs: list[Pair]) -> bool:
    acknowledged: set[BatchRow] = set()
    counts: collections.Counter[str] = collections.Counter()
    events = [json.loads(line) for line in path.read_text().splitlines()]
    for event in events:
        if event["kind"] == "cluster":
            acknowledged.clear()
        elif event["kind"] == "acknowledged":
            acknowledged.add(tuple(event["batch"]))
        name = event.get("fault", event["kind"])
        counts[f"{name} with an error" if event.get("exit_code") else name] += 1
        for violation in find_violations(event, acknowledged):
            counts["violation"] += 1
            print(f"VIOLATION: {violation}")
    pair_counts = count_pairs(find_fault_periods(events))
    print(format_pairs(pair_counts, required_pairs))
    print(json.dumps(dict(sorted(counts.items()))))
    return (
        counts["violation"] == 0
        and all(pair in pair_counts for pair in required_pairs)
        and min(counts[key] for key in ("acknowledged", "read", "rows")) > 0
    )


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("command", choices=["run", "check"])
    parser.add_argument("record", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--episodes", type=int, default=20)
    parser.add_argument("--pairs", action="store_true")
    arguments = parser.parse_args()
    required_pairs = REQUIRED_PAIRS if arguments.pairs else []
    if arguments.command == "run":
        enter_namespaces()
        generator = random.Random(arguments.seed)
        with arguments.record.open("x") as record:
            with start_run(record, generator) as run:
                for episode_index in range(arguments.episodes):
                    run.run_episode(episode_index)
            for pair in required_pairs:
                with start_run(record, generator) as run:
                    run.run_pair_episode(pair)
    return 0 if check_record(arguments.record, required_pairs) else 1


if __name__ == "__main__":
    sys.exit(main())
