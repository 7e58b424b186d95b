"""A copy of each packet leaves at once, and the original gets a later timestamp and is lost."""

import socket
import subprocess
import threading
from pathlib import Path
from typing import Any

from curlew_daemon import Host
from curlew_server import start_curlew_server
from network_namespace import run_in_network_namespace
from ntp_packet import (
    CLIENT_FLAGS,
    Packet,
    decode_packet,
    decode_timestamp,
    open_server_socket,
    receive_datagram,
)
from programs import wait_until
from scripted_server import ScriptedServer

# Packets with DSCP 4 leave through `out0`, and are lost beyond it. A copy arrives through `copy1`.
LINKS = """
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
"""
# The original waits behind bulk traffic.
MIRROR = f"""{LINKS}
tc qdisc add dev out0 root tbf rate 1mbit burst 200 limit 10000
tc qdisc add dev out0 clsact
tc filter add dev out0 egress protocol ip u32 match u32 0 0 action mirred egress mirror dev copy0
"""
# The original waits for 1,024 further copies, which are lost too.
NETFILTER_COPY = f"""{LINKS}
for device in copy0 out0; do
  ip route append 198.51.100.1 dev $device
  ip neighbor add 198.51.100.1 lladdr 02:00:00:00:00:01 dev $device
done
nft 'add table ip copies; add chain ip copies output {{ type filter hook output priority 0; }}'
nft 'add chain ip copies lost; add rule ip copies output ip dscp 4 dup to 198.51.100.1 device copy0'
for index in $(seq 32); do
  nft 'add rule ip copies output ip dscp 4 jump lost'
  nft 'add rule ip copies lost dup to 198.51.100.1 device out0'
done
"""
REVERSE_DELAY_NS = 20_000_000


def fill_queue() -> None:
    """The smallest send buffer limits the queue to a few milliseconds."""
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as sender:
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)
        sender.bind(("out0", 0))
        while True:
            sender.send(bytes([2]) + bytes(59))


def check_round_trip_includes_the_delay(directory: Path, settings: str = "") -> None:
    with ScriptedServer("192.0.2.1", 1123) as server:
        server.reverse_delay_ns = REVERSE_DELAY_NS
        host = Host(directory, ["192.0.2.1:1123"], f'poll_interval = "100ms"\ndscp = 4\n{settings}')

        def get_source() -> Any:
            sources = host.query_json("sources").get("sources")
            return sources and sources[0]["reply_counts"]["measured"] >= 20 and sources[0]

        with host.start_daemon():
            # The counter's rate may be off by 500 ppm.
            assert (
                wait_until(get_source, "20 exchanges")["round_trip_ns"] >= 0.999 * REVERSE_DELAY_NS
            )


def check_timestamp_precedes_the_copy(directory: Path) -> None:
    subprocess.run(["sh", "-ec", MIRROR], check=True)
    threading.Thread(target=fill_queue, daemon=True).start()
    # The kernel's timestamp precedes this kind of copy, also under a false declaration.
    for name, settings in [("default", ""), ("declared", "single_link = true")]:
        (directory / name).mkdir()
        check_round_trip_includes_the_delay(directory / name, settings)


def check_request_timestamp_precedes_netfilter_copy(directory: Path) -> None:
    subprocess.run(["sh", "-ec", NETFILTER_COPY], check=True)
    check_round_trip_includes_the_delay(directory)


def check_reply_timestamp_precedes_netfilter_copy(_: Path) -> None:
    subprocess.run(["sh", "-ec", NETFILTER_COPY], check=True)
    with (
        start_curlew_server("--local", "--threads=1", "--dscp=4", host="192.0.2.1") as server,
        open_server_socket("192.0.2.1", 0) as client_socket,
    ):
        client_socket.settimeout(60)
        origin, previous_arrival_ns = 1, None
        for _index in range(50):
            request = Packet(CLIENT_FLAGS, origin=origin, receive=1, transmit=2)
            client_socket.sendto(request.encode(), ("192.0.2.1", server.port))
            datagram, arrival_ns, _address = receive_datagram(client_socket)
            reply = decode_packet(datagram)
            assert reply
            if previous_arrival_ns is not None:
                assert reply.origin == request.receive, "the reply is not interleaved"
                assert decode_timestamp(reply.transmit) <= previous_arrival_ns
            origin, previous_arrival_ns = reply.receive, arrival_ns


def test_transmit_timestamp_precedes_a_copy_whose_original_is_lost(tmp_path: Path) -> None:
    run_in_network_namespace(check_timestamp_precedes_the_copy, tmp_path, MIRROR, "--map-root-user")


def test_daemon_timestamp_precedes_a_netfilter_copy(tmp_path: Path) -> None:
    check = check_request_timestamp_precedes_netfilter_copy
    run_in_network_namespace(check, tmp_path, NETFILTER_COPY, "--map-root-user")


def test_server_timestamp_precedes_a_netfilter_copy(tmp_path: Path) -> None:
    check = check_reply_timestamp_precedes_netfilter_copy
    run_in_network_namespace(check, tmp_path, NETFILTER_COPY, "--map-root-user")
