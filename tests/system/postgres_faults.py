"""Injects overlapping faults into the replicated store, under load.

CURLEW_STORE_FAULT_SEED and CURLEW_STORE_FAULT_COUNT select another or a longer sequence.
"""

import contextlib
import os
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from postgres_nodes import (
    NODE_INDEXES,
    Cluster,
    list_other_indexes,
    start_cluster,
    wait_for_batches_on_every_node,
)
from programs import send_signal, wait_until
from recorded_runs import SELECT_BATCHES, Recording, start_recording

SEED = int(os.environ.get("CURLEW_STORE_FAULT_SEED", "1"))
FAULT_COUNT = int(os.environ.get("CURLEW_STORE_FAULT_COUNT", "20"))
BATCH_INTERVAL_SECONDS = 0.1
RECOVERY_TIMEOUT_SECONDS = 300
# A fault that waits for a step of the recovery is injected after this time at the latest.
TRIGGER_TIMEOUT_SECONDS = 25
# The leader's lease, and several rounds of Patroni's election.
ELECTION_SECONDS = 45


@contextlib.contextmanager
def generate_load(recording: Recording) -> Iterator[None]:
    stop_event = threading.Event()

    def submit_until_stopped() -> None:
        while not stop_event.wait(BATCH_INTERVAL_SECONDS):
            recording.submit_batches(1)

    thread = threading.Thread(target=submit_until_stopped)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


@dataclass
class FaultInjector:
    cluster: Cluster
    recording: Recording
    generator: random.Random
    fault_count: int = 0
    old_disks: dict[int, list[Path]] = field(default_factory=dict)
    paused_ids: dict[int, set[int]] = field(default_factory=dict)

    def record_fault(self, description: str) -> None:
        self.fault_count += 1
        print(f"{time.strftime('%H:%M:%S')} fault {self.fault_count}: {description}", flush=True)

    def save_disk(self, index: int) -> None:
        path = self.cluster.directory / f"old-{index}-{self.fault_count}"
        self.cluster.copy_node_directory(index, path)
        self.old_disks.setdefault(index, []).append(path)

    def kill_node(self, index: int) -> None:
        self.record_fault(f"kill node {index}")
        self.paused_ids.pop(index, None)
        self.cluster.kill_node(index)

    def stop_node(self, index: int) -> None:
        if self.generator.random() < 0.3:
            self.record_fault(f"pause node {index}")
            self.paused_ids[index] = self.cluster.pause_node(index)
        else:
            self.kill_node(index)

    def resume_node(self, index: int) -> None:
        if index in self.paused_ids:
            send_signal(self.paused_ids.pop(index), signal.SIGCONT)
        elif index not in self.cluster.processes:
            self.cluster.start_node(index)

    def damage_disk(self, index: int) -> None:
        old_disk = self.generator.choice([None, *self.old_disks[index]])
        self.record_fault(f"node {index} gets the disk {old_disk.name if old_disk else 'empty'}")
        if index in self.cluster.processes:
            self.paused_ids.pop(index, None)
            self.cluster.kill_node(index)
        self.cluster.replace_disk(index, old_disk)

    def wait_for_commits(self) -> None:
        # One acknowledgement may have been in flight.
        expected_count = len(self.recording.get_acknowledgements()) + 5
        wait_until(
            lambda: len(self.recording.get_acknowledgements()) >= expected_count,
            "commits to resume",
            RECOVERY_TIMEOUT_SECONDS,
        )

    def wait_for_recovery_step(self) -> None:
        """Returns during a copy or soon after one, or at a random time after the restart."""
        is_copy_awaited, delay_fraction = self.generator.random() < 0.6, self.generator.random()
        if is_copy_awaited:
            with contextlib.suppress(TimeoutError):
                wait_until(
                    lambda: any(map(self.cluster.is_copying, NODE_INDEXES)),
                    "a copy",
                    TRIGGER_TIMEOUT_SECONDS,
                )
        time.sleep(delay_fraction**2 * (3 if is_copy_awaited else 12))

    def check_recovery(self) -> None:
        batches = self.recording.get_acknowledgements()
        self.wait_for_commits()
        rows = wait_until(
            lambda: [
                row
                for index in filter(self.cluster.is_primary, NODE_INDEXES)
                for row in self.cluster.query_node(index, SELECT_BATCHES)
            ],
            "the rows of the primary",
            RECOVERY_TIMEOUT_SECONDS,
        )
        assert not batches - set(rows)
        wait_for_batches_on_every_node(self.cluster, self.recording.get_acknowledgements())
        self.cluster.wait_for_url()

    def run_episode(self) -> None:
        """One node misses commits, the others fail, one disk is damaged, and kills follow."""
        generator = self.generator
        first_index, damaged_index = generator.choices(NODE_INDEXES, k=2)
        self.save_disk(damaged_index)
        self.stop_node(first_index)
        self.wait_for_commits()
        for index in generator.sample(list_other_indexes(first_index), generator.randint(1, 2)):
            self.stop_node(index)
        kill_count = generator.randint(0, 2)
        damage_step = generator.randint(0, kill_count)
        for step in range(kill_count + 1):
            if step > 0:
                self.wait_for_recovery_step()
                for index in generator.sample(NODE_INDEXES, generator.randint(1, 2)):
                    self.kill_node(index)
            if step == damage_step:
                self.damage_disk(damaged_index)
            for index in generator.sample(NODE_INDEXES, len(NODE_INDEXES)):
                time.sleep(generator.choice([0, 0, 1, 8]))
                self.resume_node(index)
        self.check_recovery()

    def get_roles(self) -> tuple[int, int, int]:
        """Returns the indexes of the primary, the synchronous standby and the third node."""
        primary, standby = self.cluster.find_primary(), self.cluster.find_standby("sync")
        (third,) = set(NODE_INDEXES) - {primary, standby}
        return primary, standby, third

    def run_stale_quorum_episode(self) -> None:
        """An old disk and a standby that missed commits have a whole election to themselves."""
        primary, standby, third = self.get_roles()
        self.save_disk(primary)
        self.kill_node(standby)  # A paused standby would find the commits in its socket buffer.
        self.wait_for_commits()
        for index in self.generator.sample([primary, third], 2):
            self.kill_node(index)
        self.record_fault(f"node {primary} gets its disk from before the commits")
        self.cluster.replace_disk(primary, self.old_disks[primary][-1])
        for index in self.generator.sample([primary, standby], 2):
            self.resume_node(index)
        time.sleep(ELECTION_SECONDS)
        self.resume_node(third)
        self.check_recovery()

    def run_interrupted_rejoin_episode(self) -> None:
        """The two nodes with the commits are killed while one rejoins, and the other loses all."""
        primary, standby, third = self.get_roles()
        self.record_fault(f"node {third} stops receiving commits, and still votes")
        process_ids = self.cluster.find_patroni_ids([third])
        send_signal(process_ids | self.cluster.find_receiver_ids([third]), signal.SIGSTOP)
        self.wait_for_commits()
        # The log of the primary diverges, because the standby does not receive its end.
        self.record_fault(f"node {primary} stops sending its log")
        rows = self.cluster.query_node(primary, "SELECT pid FROM pg_stat_replication")
        send_signal({int(row[0]) for row in rows}, signal.SIGSTOP)
        assert self.cluster.query_node(primary, "CHECKPOINT")
        self.kill_node(primary)
        self.resume_node(primary)
        label_path = self.cluster.get_node_directory(primary) / "postgresql" / "backup_label"
        self.cluster.expire_leader_lease(primary, standby)
        wait_until(
            lambda: self.cluster.is_copying(primary) or label_path.exists(),
            "the former primary to take data from the new one",
            RECOVERY_TIMEOUT_SECONDS,
        )
        for index in (primary, *self.generator.sample([standby, third], 2)):
            self.kill_node(index)
        self.record_fault(f"node {standby} gets an empty disk")
        self.cluster.replace_disk(standby)
        for index in self.generator.sample(NODE_INDEXES, len(NODE_INDEXES)):
            self.resume_node(index)
        self.check_recovery()

    def run_random_episodes(self) -> None:
        while self.fault_count < FAULT_COUNT:
            self.run_episode()


def check_faults_lose_no_batch(
    directory: Path, inject_faults: Callable[[FaultInjector], None]
) -> None:
    with (
        start_cluster() as cluster,
        start_recording(directory, "faults", "--results", cluster.wait_for_url()) as recording,
    ):
        injector = FaultInjector(cluster, recording, random.Random(SEED))
        with generate_load(recording):
            injector.check_recovery()
            inject_faults(injector)
        assert recording.finish_run()["promises"]["results"] == "held"
        print(f"{injector.fault_count} faults, {recording.submitted_count} batches, none lost")
