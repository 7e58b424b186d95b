"""Usage: delay_link.py DEVICE DEVICE DELAY_US. Joins two new TUN devices by a link with a delay.

It stands in for netem, which many kernels lack. It prints a line once the devices exist.
"""

import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

_TUNSETIFF = 0x400454CA
_IFF_TUN_NO_PI = 0x1001


def open_tunnel(device: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, _TUNSETIFF, struct.pack("16sH22x", device.encode(), _IFF_TUN_NO_PI))
    return descriptor


def forward_packets(first: int, second: int, delay_s: float) -> None:
    peers = {first: second, second: first}
    packets: deque[tuple[float, int, bytes]] = deque()
    while True:
        timeout = max(packets[0][0] - time.monotonic(), 0) if packets else None
        for descriptor in select.select(list(peers), [], [], timeout)[0]:
            packet = os.read(descriptor, 65_536)
            # A device sends IPv6 packets as it comes up, while its peer is still down.
            if packet[0] >> 4 == 4:
                packets.append((time.monotonic() + delay_s, peers[descriptor], packet))
        while packets and packets[0][0] <= time.monotonic():
            os.write(*packets.popleft()[1:])


if __name__ == "__main__":
    descriptors = open_tunnel(sys.argv[1]), open_tunnel(sys.argv[2])
    print(flush=True)
    forward_packets(*descriptors, int(sys.argv[3]) / 1e6)
