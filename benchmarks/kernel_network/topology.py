"""Network namespaces for hosts, for servers, and for the routers between them."""

import contextlib
import subprocess
from pathlib import Path
from typing import Any

from programs import start_program

SERVER_ADDRESSES = [f"198.51.100.{10 + index}" for index in range(6)]
_HOST_ADDRESS = "192.0.2.10"
# The two ends of the TCP flows.
LOAD_CLIENT_ADDRESS = "192.0.2.20"
LOAD_SERVER_ADDRESS = "198.51.100.20"
_LONG_MEMBER_DELAY_US = 200


class Namespace:
    """A new network namespace. Its processes end when `stack` exits."""

    def __init__(self, stack: contextlib.ExitStack) -> None:
        self._stack = stack
        command = ["--net", "sh", "-c", "echo; exec sleep infinity"]
        holder = stack.enter_context(
            start_program("/usr/bin/unshare", *command, stdout=subprocess.PIPE)
        )
        if not read_line(holder):
            raise RuntimeError("cannot create a network namespace")
        self.process_id = holder.pid

    def start_process(self, *command: object, **options: Any) -> subprocess.Popen[str]:
        path = Path(f"/proc/{self.process_id}/ns/net")
        return self._stack.enter_context(
            start_program("/usr/bin/nsenter", f"--net={path}", *command, **options)
        )

    def run_commands(self, *commands: str) -> None:
        script = "\n".join(["PATH=$PATH:/usr/sbin", *commands])
        if self.start_process("sh", "-ec", script).wait() != 0:
            raise RuntimeError(f"network set-up failed: {commands}")


def read_line(process: subprocess.Popen[str]) -> str:
    assert process.stdout
    return process.stdout.readline()


def _make_router(stack: contextlib.ExitStack) -> Namespace:
    router = Namespace(stack)
    router.run_commands(
        "cd /proc/sys/net/ipv4",
        "echo 1 > ip_forward",
        "echo 0 | tee conf/all/rp_filter > conf/default/rp_filter",
    )
    return router


def _connect_site(router: Namespace, site: Namespace, device: str, addresses: list[str]) -> None:
    gateway = addresses[0].rpartition(".")[0] + ".1"
    router.run_commands(
        f"ip link add name {device} up type veth peer name uplink netns {site.process_id}",
        f"ip address add {gateway}/24 dev {device}",
    )
    site.run_commands(
        "ip link set uplink up",
        *(f"ip address add {address}/24 dev uplink" for address in addresses),
        f"ip route add default via {gateway}",
    )


def _connect_sites(
    stack: contextlib.ExitStack, host_router: Namespace, server_router: Namespace
) -> tuple[Namespace, Namespace]:
    hosts, servers = Namespace(stack), Namespace(stack)
    _connect_site(host_router, hosts, "to-hosts", [_HOST_ADDRESS, LOAD_CLIENT_ADDRESS])
    _connect_site(server_router, servers, "to-servers", [*SERVER_ADDRESSES, LOAD_SERVER_ADDRESS])
    return hosts, servers


def _add_queue(router: Namespace, device: str, queue_ms: int) -> None:
    # The queue is on a router, so that it follows the sender's transmit timestamp.
    router.run_commands(
        f"tc qdisc add dev {device} root tbf rate 100mbit burst 3000 latency {queue_ms}ms"
    )


def build_single_path(stack: contextlib.ExitStack, queue_ms: int) -> tuple[Namespace, Namespace]:
    """Returns the hosts and the servers, with one shaped queue in each direction between them."""
    router = _make_router(stack)
    sites = _connect_sites(stack, router, router)
    for device in ("to-hosts", "to-servers"):
        _add_queue(router, device, queue_ms)
    return sites


def build_multipath(stack: contextlib.ExitStack, queue_ms: int) -> tuple[Namespace, Namespace]:
    """Returns the hosts and the servers, with four links between their routers.

    A hash of the addresses and ports selects the link. Link 2 is longer, and link 3 is shaped and
    carries the TCP flows.
    """
    routers = _make_router(stack), _make_router(stack)
    sites = _connect_sites(stack, *routers)
    script = Path(__file__).with_name("delay_link.py")
    command = ["/usr/bin/python3", "-B", script, "member2", "peer", _LONG_MEMBER_DELAY_US]
    if not read_line(routers[0].start_process(*command, stdout=subprocess.PIPE)):
        raise RuntimeError("cannot create the TUN devices of the longer link")
    peer_id = routers[1].process_id
    routers[0].run_commands(
        f"ip link set peer netns {peer_id} name member2",
        *(
            f"ip link add member{i} type veth peer name member{i} netns {peer_id}"
            for i in (0, 1, 3)
        ),
    )
    # One router also hashes the protocol, so that a reply's link is independent of the request's.
    for side, (router, load_address, hash_fields) in enumerate(
        zip(routers, (LOAD_SERVER_ADDRESS, LOAD_CLIENT_ADDRESS), (0x37, 0x33), strict=True)
    ):
        gateways = [f"203.0.113.{4 * index + 2 - side}" for index in range(4)]
        router.run_commands(
            "echo 3 > /proc/sys/net/ipv4/fib_multipath_hash_policy",
            f"echo {hash_fields} > /proc/sys/net/ipv4/fib_multipath_hash_fields",
            *(f"ip address add 203.0.113.{4 * i + 1 + side}/30 dev member{i}" for i in range(4)),
            *(f"ip link set member{index} up" for index in range(4)),
            "ip route add default " + " ".join(f"nexthop via {gateway}" for gateway in gateways),
            f"ip route add {load_address} via {gateways[3]}",
        )
        _add_queue(router, "member3", queue_ms)
    return sites
