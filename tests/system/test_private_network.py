"""Checks that need queues or addresses of their own. Each runs in a new network namespace."""

import contextlib
import socket
import subprocess
import threading
from collections.abc import Callable
from pathlib import Path

import pytest
from chrony import write_feed_settings
from curlew_daemon import Host
from curlew_server import start_curlew_server
from network_namespace import run_in_network_namespace
from programs import wait_until
from scripted_server import ScriptedServer

EXPEDITED_FORWARDING = 46
# The queue is on a device of its own, as that of a switch is.
PRIORITY_QUEUE = f"""
ip link set lo up
ip link add ifb0 up type ifb
tc qdisc add dev lo ingress
tc filter add dev lo parent ffff: u32 match u32 0 0 action mirred egress redirect dev ifb0
tc qdisc add dev ifb0 root handle 1: htb default 3
tc class add dev ifb0 parent 1: classid 1:1 htb rate 1mbit
tc class add dev ifb0 parent 1:1 classid 1:2 htb rate 900kbit ceil 1mbit prio 0
tc class add dev ifb0 parent 1:1 classid 1:3 htb rate 100kbit ceil 1mbit prio 1
tc filter add dev ifb0 parent 1: protocol ip prio 1 u32 \
  match ip dsfield {EXPEDITED_FORWARDING << 2:#x} 0xfc flowid 1:2
tc filter add dev ifb0 parent 1: protocol ipv6 prio 2 u32 \
  match ip6 priority {EXPEDITED_FORWARDING << 2:#x} 0xfc flowid 1:2
"""


def run_shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def fill_queue() -> None:
    """Keeps 230 ms of bulk traffic in the queue, by replacing each packet that leaves it."""
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.bind(("127.0.0.1", 0))
        for _ in range(20):
            sender.sendto(bytes(1400), sender.getsockname())
        while True:
            sender.sendto(*sender.recvfrom(1400))


def check_dscp_bypasses_a_full_queue(directory: Path) -> None:
    run_shell(PRIORITY_QUEUE)
    threading.Thread(target=fill_queue, daemon=True).start()
    marked = EXPEDITED_FORWARDING
    cases = [("127.0.0.1", marked, marked), ("127.0.0.1", marked, 0), ("127.0.0.1", 0, marked)]
    if Path("/proc/net/if_inet6").exists():
        cases.append(("[::1]", marked, marked))
    for port, (address, request_dscp, reply_dscp) in enumerate(cases, 1123):
        (directory / str(port)).mkdir()
        settings = f'dscp = {request_dscp}\npoll_interval = "250ms"'
        host = Host(directory / str(port), [f"{address}:{port}"], settings)

        def get_round_trip_ns(host: Host = host) -> int | None:
            sources = host.query_json("sources").get("sources")
            has_samples = sources and sources[0]["reply_counts"]["measured"] >= 8
            return sources[0]["round_trip_ns"] if has_samples else None

        with (
            start_curlew_server("--local", f"--listen={address}:{port}", f"--dscp={reply_dscp}"),
            host.start_daemon(),
        ):
            round_trip_ns = wait_until(get_round_trip_ns, "eight exchanges")
        print(f"{address} {request_dscp=} {reply_dscp=} {round_trip_ns=}")
        assert (round_trip_ns < 25e6) == (request_dscp == reply_dscp)


def check_silence_renews_the_source_address(directory: Path) -> None:
    set_source = "ip route replace local 127.0.0.9 dev lo table local src"
    run_shell(f"ip link set lo up; {set_source} 127.0.0.2")
    host = Host(directory, ["127.0.0.9:1123"], 'poll_interval = "100ms"')
    with socket.socket(type=socket.SOCK_DGRAM) as server, contextlib.ExitStack() as stack:
        server.bind(("127.0.0.9", 1123))
        server.settimeout(60)
        stack.enter_context(host.start_daemon())
        assert server.recvfrom(1024)[1][0] == "127.0.0.2"
        run_shell(f"{set_source} 127.0.0.3")
        wait_until(lambda: server.recvfrom(1024)[1][0] == "127.0.0.3", "the new source address")


def check_server_that_follows_this_hosts_chronyd_is_rejected(directory: Path) -> None:
    run_shell("ip link set lo up; ip address add 192.0.2.1/32 dev lo")
    with ScriptedServer("192.0.2.1") as server:
        server.header = server.header._replace(stratum=2, reference_id=bytes([192, 0, 2, 1]))
        host = Host(
            directory, [server.address], write_feed_settings(directory, "/nonexistent/socket")
        )
        with host.start_daemon():
            wait_until(
                lambda: "chrony feed" in host.run_control("sources", "--json").stdout, "the reason"
            )
            assert host.query_json("now")["time_ns"] is None
        host = Host(directory, [server.address])
        with host.start_daemon():
            host.wait_for_sync()


@pytest.mark.parametrize(
    ("check", "requirement"),
    [
        (check_dscp_bypasses_a_full_queue, PRIORITY_QUEUE),
        (check_silence_renews_the_source_address, "ip link"),
        (check_server_that_follows_this_hosts_chronyd_is_rejected, "ip link"),
    ],
    ids=["dscp", "source_address", "timing_loop"],
)
def test_in_a_network_namespace(
    tmp_path: Path, check: Callable[[Path], None], requirement: str
) -> None:
    run_in_network_namespace(check, tmp_path, requirement, "--map-root-user")
