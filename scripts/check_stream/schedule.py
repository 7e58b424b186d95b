"""Chooses the faults: every required pair in turn, and then random ones, two at a time.

Only merger 0 and one host lose their disks, because the loss of two copies can lose events.
"""

import concurrent.futures
import itertools
import random
import threading
import time
from collections.abc import Callable

from fault_pairs import NODE_FAULT_KINDS, Pair, apply_pair, make_pair

from check_stream.faults import FaultInjector
from check_stream.fleet import DAEMONS, HOST_RATES, SERIES

CONCURRENT_FAULT_COUNT = 2
BACKUP_DELAY_S = 2


def list_required_pairs(loses_host_disk: bool) -> list[Pair]:
    """A lost host disk permits gaps, which could hide another fault, so it has its own runs."""
    faults = itertools.product(("daemon", "writer", "merger"), NODE_FAULT_KINDS)
    return [
        make_pair(" ".join(first), " ".join(second))
        for first, second in itertools.combinations_with_replacement(faults, 2)
        if not (first[0] == second[0] == "daemon")
        and not (first[0] == second[0] and "disk" in first[1] and "disk" in second[1])
        and any(name == "writer" and "disk" in kind for name, kind in (first, second))
        == loses_host_disk
    ]


class Schedule:
    def __init__(self, injector: FaultInjector) -> None:
        self.injector = injector
        self.fleet = injector.fleet
        nodes = [*self.fleet.addresses, *DAEMONS, "reader"]
        self.node_locks = {node: threading.Lock() for node in nodes}
        # The daemon behind the detour could not answer again without its disk.
        self.disk_nodes = [self.fleet.mergers[0], DAEMONS[0], self.fleet.record.lost_host]

    def run_faults(self, pairs: list[Pair], duration_s: float) -> None:
        time.sleep(BACKUP_DELAY_S)
        for node in filter(None, self.disk_nodes):
            self.injector.back_up_disk(node)
        self.run_tasks([lambda generator: self.apply_pairs(pairs, generator)])
        deadline = time.monotonic() + duration_s

        def apply_random_faults(generator: random.Random) -> None:
            while time.monotonic() < deadline:
                node = generator.choice([*self.node_locks, *self.fleet.mergers])
                with self.node_locks[node]:
                    self.apply_random_fault(node, generator)
                time.sleep(generator.uniform(0, 0.7))

        self.run_tasks([apply_random_faults] * CONCURRENT_FAULT_COUNT)

    def run_tasks(self, tasks: list[Callable[[random.Random], None]]) -> None:
        """Meanwhile deletes the merged files, and records the manifests."""
        with concurrent.futures.ThreadPoolExecutor() as executor:
            futures = [
                executor.submit(task, random.Random(self.fleet.generator.random()))
                for task in tasks
            ]

            def delete_files() -> None:
                while concurrent.futures.wait(futures, timeout=1).not_done:
                    for host in HOST_RATES:
                        with self.injector.listing_lock:
                            self.injector.delete_merged_files(
                                host, lambda: all(future.done() for future in futures)
                            )

            all_futures = [*futures, executor.submit(delete_files)]
            timeout_s = 0.1
            while concurrent.futures.wait(all_futures, timeout=timeout_s).not_done:
                start_s = time.thread_time()
                self.fleet.record_manifests()
                # The proxies share this interpreter.
                timeout_s = max(0.1, 5 * (time.thread_time() - start_s))
            for future in all_futures:
                future.result()

    def apply_pairs(self, pairs: list[Pair], generator: random.Random) -> None:
        for pair in generator.sample(pairs, len(pairs)):
            node_pairs = [
                (first, second)
                for first, second in itertools.product(*map(self.list_nodes, pair))
                if first != second
                and (first not in DAEMONS or self.fleet.get_daemon(second) in (None, first))
            ]
            faults = []
            for node, fault in zip(generator.choice(node_pairs), pair, strict=True):
                names = self.fleet.list_processes(node)
                if node in HOST_RATES:
                    names = generator.sample(names[-len(SERIES) :], generator.randint(1, 2))
                elif generator.random() < 0.5:
                    names = names[-1:]  # A merger's nginx keeps serving.
                faults.append(
                    self.injector.apply_fault(node, fault.split(" ", 1)[1], names, generator)
                )
            apply_pair(faults, generator, time.sleep)

    def list_nodes(self, fault: str) -> list[str]:
        component = fault.split()[0]
        nodes = {"daemon": DAEMONS, "writer": HOST_RATES, "merger": self.fleet.mergers}[component]
        return [node for node in nodes if "disk" not in fault or node in self.disk_nodes]

    def apply_random_fault(self, node: str, generator: random.Random) -> None:
        kinds = ["kill", "pause", "cut-off"]
        kinds += ["empty disk", "old disk"] if node in self.disk_nodes else []
        kinds += ["replacement"] if node in HOST_RATES else []
        kinds += ["write error"] if node in self.fleet.mergers else []
        kinds += ["power loss"] * 3 if node in self.fleet.disks else []
        names = self.fleet.list_processes(node)
        names = generator.sample(names, generator.randint(1, len(names)))
        with self.injector.apply_fault(node, generator.choice(kinds), names, generator):
            time.sleep(generator.choice([0.1, 1, 2.5, 5]) * generator.uniform(0.7, 1.3))
