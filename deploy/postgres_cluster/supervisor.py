"""Takes a node into the cluster, and out again when the cluster cannot elect a leader.

A node that starts trusts nothing on its disk. It either joins a cluster that has a leader without
it, or founds a new generation together with both other nodes. etcd's data never outlives its
process, so no member votes with an old log.
"""

import contextlib
import os
import subprocess
import time
from dataclasses import dataclass
from typing import NoReturn

from .data_directory import resume_replacement, write_generation
from .etcd_member import RETRY_INTERVAL_SECONDS, EtcdMember
from .founding import (
    Founding,
    Offer,
    create_offer,
    fetch_peer_offers,
    have_all_members_entered,
    plan_founding,
    serve_offer,
)
from .log_position import write_founding_lsn
from .node import ETCD_CLIENT, ETCD_PEER, PATRONI, POSTGRESQL, ClusterError
from .patroni_member import create_database, is_primary_data, start_patroni, stop_postgresql

# It doubles until there is a leader, because a primary may have a long log to replay.
ELECTION_TIMEOUT_SECONDS = 20
MONITOR_INTERVAL_SECONDS = 1

# Patroni demotes a deposed primary within two cycles, unless it hangs.
DEMOTION_TIMEOUT_SECONDS = 6

# The token in the offer of a node that joins a running cluster. It equals no founding's token.
JOINING_TOKEN = "joining"

NO_LEADER_MESSAGE = "no leader was elected"


@dataclass
class Supervisor:
    etcd: EtcdMember
    election_timeout_seconds: float = ELECTION_TIMEOUT_SECONDS

    def __post_init__(self) -> None:
        self.node = self.etcd.node

    def run_node(self) -> NoReturn:
        while True:
            # An offer is valid only if no earlier process of this node still runs.
            self.node.check_ports_are_free(POSTGRESQL, PATRONI, ETCD_CLIENT, ETCD_PEER)
            resume_replacement(self.node.data_directory)
            with contextlib.ExitStack() as stack:
                cause = NO_LEADER_MESSAGE
                if etcd_process := self.enter_cluster(stack):
                    with start_patroni(self.node, self.etcd.credentials) as patroni_process:
                        self.node.log_message(f"running, with logs in {self.node.directory}")
                        cause = self.wait_for_failure([etcd_process, patroni_process])
                        # Without a quorum, Patroni's orderly shutdown only waits for timeouts.
                        self.node.kill_service(patroni_process)
                    self.node.kill_service(etcd_process)
            self.node.log_message(f"{cause}; entering the cluster again")

    def enter_cluster(self, stack: contextlib.ExitStack) -> subprocess.Popen[bytes] | None:
        """Returns the etcd process once Patroni may start, or None if the attempt failed."""
        offer = create_offer(self.node)
        with serve_offer(self.node, self.etcd.credentials, offer):
            founding = self.wait_for_entry(offer)
            offer.token = founding.token if founding else JOINING_TOKEN
            if founding:
                self.prepare_founding(founding, offer)
            token = founding.token if founding else None
            process = stack.enter_context(self.etcd.start_process(token))
            deadline = time.monotonic() + self.election_timeout_seconds
            while process.poll() is None:
                if founding and founding.primary_name == self.node.name:
                    if self.try_become_candidate(founding, offer):
                        return process
                elif (roles := self.etcd.read_roles([self.node.address])) and roles.leader:
                    return process
                if time.monotonic() > deadline:
                    self.election_timeout_seconds *= 2
                    self.node.kill_service(process)
                time.sleep(RETRY_INTERVAL_SECONDS)
        return None

    def try_become_candidate(self, founding: Founding, offer: Offer) -> bool:
        lsn = offer.position[-1] if offer.position else 0
        # A peer needs this node's offer to enter, and the offer ends when Patroni starts.
        if not (
            have_all_members_entered(self.node, self.etcd.credentials)
            and self.etcd.create_sync_key(lsn)
        ):
            return False
        write_founding_lsn(self.node, lsn)
        # The quorum proves that a second node has reserved the generation.
        write_generation(self.node, self.node.data_directory, founding.generation)
        return True

    def prepare_founding(self, founding: Founding, offer: Offer) -> None:
        self.node.log_message(
            f"founding generation {founding.generation} with the data of {founding.primary_name}"
        )
        # Each member of the first quorum has this file, so no later founding repeats the number.
        write_generation(self.node, self.node.directory, founding.generation)
        if founding.primary_name == self.node.name and not offer.position:
            create_database(self.node, self.etcd.credentials)

    def wait_for_entry(self, offer: Offer) -> Founding | None:
        """Returns None if a running cluster now expects this node as a new etcd member."""
        logged_blocker = None
        while isinstance(result := self.try_entry(offer), str):
            if result != logged_blocker:
                self.node.log_message(f"waiting for {result}")
                self.node.append_to_log("patroni", f"not started: waiting for {result}")
                logged_blocker = result
            time.sleep(RETRY_INTERVAL_SECONDS)
        return result

    def try_entry(self, offer: Offer) -> Founding | str | None:
        """Returns the result of `wait_for_entry`, or what to wait for."""
        peers = self.node.get_peers()
        replies = fetch_peer_offers(self.node, self.etcd.credentials)
        offers = {name: reply for name, reply in replies.items() if reply}
        if len(offers) == len(peers):
            return plan_founding(offers | {self.node.name: offer})
        # A peer that has entered no etcd cluster leaves the other one without a quorum.
        has_quorum = all(peer_offer.token for peer_offer in offers.values())
        roles = self.etcd.read_roles(list(peers.values())) if has_quorum else None
        if roles is None and (silent_names := sorted(peers.keys() - replies.keys())):
            return (
                f"{' and '.join(silent_names)}, which may have commits that the other nodes lack;"
                " if a node never returns, start a replacement with an empty directory"
            )
        if roles is None or not roles.leader:
            return "the other nodes to elect a leader, or to stop for a new generation"
        if self.node.name in (roles.leader, roles.primary, roles.standby):
            return "another node to take over this node's role, because its disk may be old"
        return None if self.etcd.replace_member() else "etcd to accept this node as a new member"

    def wait_for_failure(self, processes: list[subprocess.Popen[bytes]]) -> str:
        """Returns the cause. An election fails only if all three nodes are there for a founding."""
        leader_time = legitimate_time = time.monotonic()
        while all(process.poll() is None for process in processes):
            roles = self.etcd.read_roles([self.node.address])
            if (
                not roles
                or roles.leader in (None, self.node.name)
                or not is_primary_data(self.node)
            ):
                legitimate_time = time.monotonic()
            elif time.monotonic() - legitimate_time > DEMOTION_TIMEOUT_SECONDS:
                stop_postgresql(self.node)  # Clients would keep selecting it.
            if roles and roles.leader:
                leader_time = time.monotonic()
                self.election_timeout_seconds = ELECTION_TIMEOUT_SECONDS
            else:
                is_overdue = time.monotonic() - leader_time > self.election_timeout_seconds
                replies = fetch_peer_offers(self.node, self.etcd.credentials).values()
                if len(replies) < len(self.node.get_peers()):
                    leader_time = time.monotonic()
                elif all(offer and not offer.token for offer in replies):
                    return NO_LEADER_MESSAGE
                elif is_overdue:
                    self.election_timeout_seconds *= 2
                    return NO_LEADER_MESSAGE
            time.sleep(MONITOR_INTERVAL_SECONDS)
        cause = f"etcd or Patroni exited (see the logs in {self.node.directory})"
        if any(process.returncode == os.EX_CONFIG for process in processes):
            raise ClusterError(cause)
        # Patroni exits, for example, if etcd loses its quorum while Patroni starts.
        return cause
