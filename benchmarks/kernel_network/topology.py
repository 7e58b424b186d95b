"""Three network namespaces: hosts, a router with a shaped queue in each direction, and servers."""

import contextlib
import subprocess
from pathlib import Path
from typing import Any

from programs import start_program

SERVER_ADDRESSES = [f"198.51.100.{10 + index}" for index in range(6)]
_HOST_ADDRESS = "192.0.2.10"
_QUEUE = "tbf rate 100mbit burst 3000 latency 2ms"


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


def _connect_site(router: Namespace, site: Namespace, device: str, addresses: list[str]) -> None:
    # The queue is on the router, so that it follows the sender's transmit timestamp.
    gateway = addresses[0].rpartition(".")[0] + ".1"
    router.run_commands(
        f"ip link add name {device} up type veth peer name uplink netns {site.process_id}",
        f"ip address add {gateway}/24 dev {device}",
        f"tc qdisc add dev {device} root {_QUEUE}",
    )
    site.run_commands(
        "ip link set uplink up",
        *(f"ip address add {address}/24 dev uplink" for address in addresses),
        f"ip route add default via {gateway}",
    )


def build_network(stack: contextlib.ExitStack) -> tuple[Namespace, Namespace]:
    """Returns the namespaces of the hosts and of the servers."""
    hosts, router, servers = Namespace(stack), Namespace(stack), Namespace(stack)
    router.run_commands("echo 1 > /proc/sys/net/ipv4/ip_forward")
    _connect_site(router, hosts, "to-hosts", [_HOST_ADDRESS])
    _connect_site(router, servers, "to-servers", SERVER_ADDRESSES)
    return hosts, servers
