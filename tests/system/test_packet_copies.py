"""The host's device sends a copy of each request at once, and queues the original."""

import socket
import subprocess
import threading
from pathlib import Path
from typing import Any

from curlew_daemon import Host
from network_namespace import run_in_network_namespace
from programs import wait_until
from scripted_server import ScriptedServer

# Requests, which have DSCP 4, leave through `out0`, where the original waits behind bulk traffic,
# gets its driver's timestamp, and is lost. The copy reaches the server through `copy1`.
MIRROR = """
ip link add out0 type veth peer name out1
ip link add copy0 type veth peer name copy1 address 02:00:00:00:00:01
for device in lo out0 out1 copy0 copy1; do ip link set $device up; done
ip address add 192.0.2.1/32 dev copy1
ip address add 192.0.2.2/32 dev out0
echo 1 > /proc/sys/net/ipv4/conf/copy1/accept_local
for device in all copy1; do echo 0 > /proc/sys/net/ipv4/conf/$device/rp_filter; done
ip rule add priority 20 lookup local
ip rule delete priority 0
ip rule add priority 10 iif lo to 192.0.2.1 tos 0x10 lookup 100
ip route add 192.0.2.1 dev out0 src 192.0.2.2 table 100
ip neighbor add 192.0.2.1 lladdr 02:00:00:00:00:01 dev out0
tc qdisc add dev out0 root tbf rate 1mbit burst 200 limit 10000
tc qdisc add dev out0 clsact
tc filter add dev out0 egress protocol ip u32 match u32 0 0 action mirred egress mirror dev copy0
"""
REVERSE_DELAY_NS = 20_000_000


def fill_queue() -> None:
    """The smallest send buffer limits the queue to a few milliseconds."""
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as sender:
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)
        sender.bind(("out0", 0))
        while True:
            sender.send(bytes([2]) + bytes(59))


def check_timestamp_precedes_the_copy(directory: Path) -> None:
    subprocess.run(["sh", "-ec", MIRROR], check=True)
    threading.Thread(target=fill_queue, daemon=True).start()
    with ScriptedServer("192.0.2.1", 1123) as server:
        server.reverse_delay_ns = REVERSE_DELAY_NS
        host = Host(directory, ["192.0.2.1:1123"], 'poll_interval = "100ms"\ndscp = 4')

        def get_source() -> Any:
            sources = host.query_json("sources").get("sources")
            return sources and sources[0]["reply_counts"]["measured"] >= 20 and sources[0]

        with host.start_daemon():
            # The counter's rate may be off by 500 ppm.
            assert (
                wait_until(get_source, "20 exchanges")["round_trip_ns"] >= 0.999 * REVERSE_DELAY_NS
            )


def test_transmit_timestamp_precedes_a_copy_whose_original_is_lost(tmp_path: Path) -> None:
    run_in_network_namespace(check_timestamp_precedes_the_copy, tmp_path, MIRROR, "--map-root-user")
