"""Replies that wait in the kernel do not cost other clients theirs."""

import socket
import subprocess
from pathlib import Path

from curlew_server import start_curlew_server
from network_namespace import run_in_network_namespace
from ntp_packet import CLIENT_FLAGS, Packet

IP_TRANSPARENT = 19
# Nothing answers ARP on this link, and the kernel keeps trying for the whole test.
SILENT_LINK = """
ip link set lo up
ip link add name near type veth peer name far
ip address add 198.18.0.1/24 dev near
ip link set near up
ip link set far up
echo 100000 > /proc/sys/net/ipv4/neigh/near/retrans_time_ms
"""


def check_replies_beside_unreachable_clients(_directory: Path) -> None:
    subprocess.run(["sh", "-ec", SILENT_LINK], check=True)
    request = Packet(CLIENT_FLAGS, transmit=1).encode()
    with (
        start_curlew_server("--local", "--threads", 1, host="198.18.0.1") as server,
        socket.socket(type=socket.SOCK_DGRAM) as client,
    ):
        client.settimeout(30)
        address = ("198.18.0.1", server.port)
        for index in range(4000):
            with socket.socket(type=socket.SOCK_DGRAM) as unreachable_client:
                unreachable_client.setsockopt(socket.SOL_IP, IP_TRANSPARENT, 1)
                unreachable_client.bind((f"198.18.0.{2 + index % 50}", 0))
                unreachable_client.sendto(request, address)
            client.sendto(request, address)
            assert client.recv(128)


def test_unreachable_clients_do_not_fill_the_send_buffer(tmp_path: Path) -> None:
    # In a user namespace, the server would open many small sockets, which hides a full buffer.
    run_in_network_namespace(check_replies_beside_unreachable_clients, tmp_path, SILENT_LINK)
